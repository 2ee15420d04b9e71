# A relay with few rooms that failed a few people was taken for their own links

**Found by** the simulator, in a count by cause of the 562 wrong verdicts among 250,850 untagged tickets on cohorts.

**How it showed.** Apart from [whole fleets that the control misjudged](provider-staggered.md), the commonest wrong verdict named a person's downlink or uplink while their relay was failing some of its people. Two rarer kinds showed beside it. A provider that had two senders of a keynote was taken for their relay. And a sender got "No episode" for their relay's outage, if a provider failed some of their audience for longer.

**Cause and fix.**

| cause | now |
| --- | --- |
| A loss of nearly everything was compared only with rooms that went dark. An overload takes nearly everything and is not dark. | Unless nothing came at all, rooms in step count whichever kind their trouble was. |
| It took two other rooms in step to raise a doubt, and a small relay may have only one. | From 15 s on, one of up to three will do. |
| A crowd that lost two senders of one relay settled the matter, so no control was read. | Unchanged, as the fix was undone. |
| A relay's outage counted as the sender's only if it was under half of the audience's episode. | It also counts if the episode is over 6 s longer. |

**Test.** `TestARelayWithFewRoomsThatFailsAFewIsNotTakenForTheirDownlinks`, `TestARelaysOverloadOfSomeIsNotTakenForADownlink`, `TestALongFaultInStepWithOneOfTwoOtherRoomsIsNotTakenForAnUplink`, and `TestASenderIsToldOfTheirRelaysLongOutageWithinAProvidersFault`.

**Cost.** In the 130 fleets that had a wrong verdict, 41 wrong ones went and 9 right ones became `inconclusive`.

**What failed, or is left.** That left a shorter fault taken for the person's link. Accepting one room in seven from 6 s on mended 22 more verdicts, and cost 44 right ones. Accepting two rooms in ten from 8 s on mended 13 and cost 28.
Both also cost tickets on the real Firefox rooms, whose separate faults were injected at the same moments. The longest of those is 14 s, and the threshold of 15 s was chosen with that in view.

**Faults of 5 to 15 s.** Those attempts loosened how many rooms it takes, with a test of timing that allows 2 to 3 s at each end. It works better to sharpen the timing. The mark `strangers-coincide` takes a loss of the same kind that begins within 1.2 s and ends within 1.5 s, in a tenth of the other rooms.

| step | effect |
| --- | --- |
| the mark alone, on 25,217 tickets of relays that fail in part and of people's own faults | 30 wrong fell to 21, and no right verdict was lost |
| with a thirtieth of the rooms | no more gain, and 3 right ones lost |
| on providers | 12 right ones of 20,692 lost, so the control is now read first, and trouble elsewhere drops the mark |
| on fleets in which many lines fail again and again | 67 of about 2,900 lost, so the rooms that coincide must be half of those with any trouble |

On 38,530 new tickets on cohorts, before the last step, it mended one wrong verdict and cost two right ones. So the gain is small and comes in clumps. It stays because it turns a wrong blame into a doubt. The test is `TestARelayThatFailsAFewForSomeSecondsIsNotTakenForTheirDownlinks`.
If no stranger was hit, or the fault is under 5 s, the reports are those of the viewer's own link.

Reading the control for a keynote that lost two senders mended `TestAProviderThatHasTwoSendersOfAKeynoteIsNotTakenForTheirRelay`. But in the fault harness, a keynote's failing relay then got a viewer's downlink blamed, as if unrelated trouble elsewhere had acquitted it. That part was undone. It is back since [the control weighs the causes](../weighing-causes.md), and only if the relay's own other rooms were troubled too.
