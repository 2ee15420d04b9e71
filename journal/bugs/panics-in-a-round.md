# A panic in a round of questions ended the process

**How it showed.** By reading. The router decoded and added up the lanes' answers on goroutines of their own, which had no recover.

**The fix.** A panic in a call fails that call, and the next copy is asked. One in adding up fails the question with 500.

**Test.** `TestAPanicInACallOrInAddingUpEndsNoProcess`.

**Cost.** None.
