# Signing out while the cluster is down

**How it showed.** With two nodes down, Sign out gave the outage's notice and the agent stayed signed in. In an upgrade it cleared the cookie, and did not say that copies still worked.

**Cause.** The cookie was kept until the cluster had recorded the sign-out, so that the agent could try again. An agent who leaves a shared machine does not.

**Fix.** The cookie always goes. If the cluster has not recorded it in 2 s, the answer says `revocation_owed`, and the process refuses the cookie and tries again each second.

**Test.** `TestSignOutEndsTheBrowsersSignInWhateverTheClusterDoes`.

## An owed sign-out died with its process

**Fix.** Before it answers, the process hands the sign-out to every node in reach, itself included. Each keeps it in a file and tries ten times a second. `TestAnOwedSignOutIsRecordedAfterTheOutage` also covers an edge that alone knows of it.

The browser keeps the sign-out too, in a cookie that opens nothing, and any process records it when the console is next opened: `TestTheBrowserFinishesASignOutThatEveryProcessHasLost`.

**What no fix can do.** Let the process reach nobody, and let neither it nor the browser return. The others have then seen exactly what they would have without the sign-out, so they must treat the cookie alike.
They could only end every sign-in whenever any process vanishes. `TestACopiedCookieWorksOnlyUntilASignOutInAnOutageIsRecorded` has both twins. So the agent is still told that the revocation is owed.

**Cost.** Such an answer takes up to 1 s more.

## A restore undid a sign-out

The keys outlive the cluster, and the backup lacked the sign-outs since. A sign-in's id now has a part of its cluster's id, which a restore changes: `TestARestoreDoesNotUndoASignOut`. All agents sign in again after a restore.
