# Stored reports were lost if their token had expired

**Found by** a review of the browser client. The Kotlin client had it too.

**How it showed.** A page was reloaded offline near the end of its token's life. The next session got 401 for the stored reports, and dropped them.

**Cause.** Only the app's backend renews a token, and it is asked only for the present session's.

**Fix.** A token now names its participant by a hash. For an hour after its expiry, a valid token of the same participant can second it, as `stored.present`. Both clients try that after a 401, and only at the present session's addresses. Whoever uses the tab next cannot second it, and an expired token alone opens nothing.

**Test.** `TestAnExpiredTokenIsSecondedForAnHourByOneOfTheSameParticipant`, "stored reports whose token has expired are seconded by the present one" in `stash.test.ts`, and `TestStoredReportsWhoseTokenHasExpiredAreSecondedByTheNextSession` for Kotlin. The test that had been expected to fail was wrong: it wanted the reports saved under the next session's token, and so as that session's.

**Cost.** A token has 76 characters in place of 66.

**What failed, or is left.** Passing the old token to `renewToken` would have needed a change in every app. Renewing early fails with a short `--token-life`, and while the client is offline, which is when reports are stored. At first both clients took one refusal of the pair as final, and an independent test lost the reports when the present token had expired too. They now wait until that token has saved something. A token whose signing key was removed stays refused, as nothing proves it genuine.
