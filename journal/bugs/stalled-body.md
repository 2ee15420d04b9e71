# A body that never came held its connection

**How it showed.** With no credential, requests for the console's page, a redirect or a preflight announced a body and sent none, until `/readyz` had no place left.

**Cause.** Only the API's routes set deadlines.

**Fix.** The server itself gives every request 30 s to arrive and its answer 60 s to be taken, so a path that is added later has them too. Routes that stream still move their own.

**Test.** `TestAStrangersStalledBodyEndsOnEveryPath`.

**Cost.** None.
