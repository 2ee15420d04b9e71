# A provider whose fault ended 3 s apart on two relays convicted one of them

[Weighing the causes](../weighing-causes.md) has since replaced the fix below. Its tests remain.

**Found by** an independent test of verdicts. A sweep of generated fleets, and the simulator on new seeds, then showed the rest of its kind.

**How it showed.** An untagged provider had 85% of the viewers on one healthy relay and 15% on the other, where its fault ended 3 s sooner. Of 73 final verdicts, 52 blamed the first relay. Before [the echo](../echo.md) they were `inconclusive`.
In 300 generated fleets whose faults began up to 5 s and ended up to 8 s apart from relay to relay, 11% of the verdicts on a provider's fault blamed a relay.

**Cause.** The control sorted the trouble on another relay into two classes. Either it kept step to within a second or two, or it was another fault and that relay counted as spared. So a small difference in time passed for proof. The older shortcuts for a relay that is hit far harder than the others did not look at time at all.

**Fix.** `relayvote/staggered.go` adds the class between them, which neither acquits nor convicts.

- A relay that did not fail outright is in doubt if another had like trouble whose start and end each differ by at most 4 s, and one of them by at most 2 s.
- A relay that spared anybody is in doubt unless some other relay was spared, or began its trouble over 4 s apart.
- A relay is not acquitted by others whose trouble all began over 4 s apart from its own.

Two changes to the echo came of the same study. It no longer acquits if all that lies beyond one other relay is lighter trouble of whole rooms, which two failing relays spill over. It does acquit if people were singled out in step on three other relays or on both of two, and more were hit there than two relays' faults reach.

**Test.** Eight rows of `TestControls`, `TestAProviderThatNearlyEmptiesARelayIsNotTakenForIt`, `TestTwoRelaysThatSpillOverToAThirdAreNotTakenForAProvider`, `TestTwoRelaysThatFailSomeGiveTheirSendersNoIncidents` and `TestAProviderThatSinglesOutAFewOnEachOtherRelayGetsItsVictims`.

**Cost.** Two relays that each fail some people in nearly the same seconds are now `inconclusive` more often. Of 250,850 untagged tickets that I tuned on, 244 right verdicts became `inconclusive`, about 930 went the other way, and the wrong ones fell from 562 to 397. Two fleets make up most of that fall.
In the 300 generated fleets the wrong verdicts fell from 969 to 274, and 33 right ones became `inconclusive`. [The echo's page](../echo.md) has the figures on seeds that no step had seen.

**What failed, or is left.** Doubting a relay whenever another singled anybody out at about the same time cost 521 right verdicts for 10 wrong ones, as a relay's own fault singles out a few elsewhere. Doubting one that took only whole rooms, because another was hit as hard, cost 4 of the 35 tickets on real Firefox rooms.
The new acquittal at first asked only that more were hit elsewhere than on the accused. On seeds that I had meant to hold out, it gave six senders false incidents for two relays' faults. Narrowing it cost 228 right verdicts.
An independent test found that one relay's own spill-over, which begins in the same second, was taken for such a provider. About 2% of its right verdicts on one relay's fault were lost, and some incidents. The other relay must now have spared somebody's neighbours too: `TestARelaysOwnSpillOverIsNotTakenForAProvidersFault`.
A provider that misses some relay altogether, and whose fault differs by over 4 s on the rest, is still taken for those relays, since two relays that fail one after the other leave the same reports.
