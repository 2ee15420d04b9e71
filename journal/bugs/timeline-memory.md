# A timeline's memory grew with its span squared

**How it showed.** With 300 reports that each named another relay, three timelines took 2.7 GB.

**The cause.** The headcount kept whole columns for every stream on every relay, shown or not.

**The fix.** It keeps the spells in which a session watched, and adds them up only for what is shown. With `by=relay`, the relays that are listed are bounded by their columns' size too.

**Test.** `TestOneClientCannotMakeATimelineTakeGigabytes`.

**Cost.** An hour by the second, by relay, lists about 1,000 pairs of track and relay at most.
