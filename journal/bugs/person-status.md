# A person's row was final before their verdict

**How it showed.** `/person` said `final` 10 s before a verdict on the same span did. A long report then changed its episodes, and it stayed `final`.

**Cause.** It waited only for the time that the rules read. A report that is placed a little behind the watermark is not late, and a verdict's further 10 s are the margin for that.

**Fix.** It has the verdict's margins, for the watermark and for what is late. Late reports in any of its rounds count, and it is `revised` too once some of what it reads has expired.

**Failed try.** To refuse it then, as a verdict is. That refused timelines whose own span was still kept.

**Test.** `TestAPersonIsFinalOnlyWhenAVerdictIs` in `internal/cluster/shard`.

**Cost.** It is final 10 s later.
