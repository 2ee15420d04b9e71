# A stream outlived its signing key

**Cause.** A token was checked once, at Hello, and only its expiry after that.

**Fix.** The keys have an era, which moves on when a signing key is removed. A channel compares it before it takes reports and whenever it is tended, and checks its token again if it has changed.

**Test.** `TestRemovingTheSigningKeyEndsTheStreamsThatItOpened`.

**Cost.** Each open session keeps its token, about 90 bytes.

A sign-in code outlived the agent key that made it. Its cookie opened nothing, but the answer said "signed in" and gave the example tickets: `TestASignInCodeEndsWithItsKey`.
