# Erasures held up the vouch that would end an outage

**How it showed.** While erasures waited for dead shards, `member vouch` got 429.

**The cause.** All of an operator's changes shared one turn.

**The fix.** Vouches have turns of their own, and so have the other changes of nodes. Both queue by node, so a call to one that hangs holds up no other.

**Test.** `TestChangesThatWaitForAnOutageDoNotHoldUpThoseThatEndIt`.

**Cost.** None.
