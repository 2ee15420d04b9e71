# Signing out while the cluster is down

**How it showed.** With two nodes down, Sign out gave the outage's notice and the agent stayed signed in. In an upgrade it cleared the cookie, and did not say that copies still worked.

**Cause.** The cookie was kept until the cluster had recorded the sign-out, so that the agent could try again. An agent who leaves a shared machine does not.

**Fix.** The cookie always goes. If the cluster has not recorded it in 2 s, the answer says `revocation_owed`, and the process refuses the cookie and tries again each second.

**Test.** `TestSignOutEndsTheBrowsersSignInWhateverTheClusterDoes`.

**Left.** What is owed is in memory. If that process ends first, a copy of the cookie works until it expires. That cannot be closed: with no quorum, any record is on one machine, which the others cannot read and which may be lost. The only other safe course is to refuse all sign-ins after every outage. So the agent is told.
