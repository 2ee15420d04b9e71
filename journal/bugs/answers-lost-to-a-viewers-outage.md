# A viewer's own outage threw away the answers that cleared a relay

**Found by** an independent comparison of two builds on scripted rooms. The bug came with [the fixes for faults that flap](faults-that-flap.md), and was never released.

**How it showed.** The host's uplink lost 40% for 4 s, and their checks were answered throughout. As that ended, the links of a few viewers on the host's relay went dead for 1 to 3 s.
Finals then blamed that relay (`senders-relay-answered-nobody`) in 53 of 360 tickets, where the build before those fixes had 20.

**Cause.** If an outage has lulls, a sender's answers count only while nothing came. Here those times were the viewer's own short outage, which held one of the host's reports or none.
So the host no longer counted as answered at their usual pace, for want of any count.

**Fix.** The count is narrowed so that the lulls cannot hide missed checks. If none was missed, either in the dark times or in the whole episode, the whole count now stands. That takes a sender who reported on most of the episode: without this condition, 9 of 5,733 right held answers in 24 storms from seed 9000 became `inconclusive`. With it, those storms' totals are as before.
The 360 tickets are back at 20, and the other 33 are `inconclusive` again.

**Test.** `TestRecordedCases/own-outages-as-the-hosts-loss-ends`, in which three of four tickets blamed the relay before. **Cost.** Two comparisons.

**What is left.** The 20 tickets still blame the relay, and I did not trace them. With 12 viewers, of whom 9 lose their links within 2 s of each other, 110 of 360 do.
