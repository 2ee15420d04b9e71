# What the fixes to version 8 of the rules broke

**Found by** an independent test of those fixes, which gave the same modelled rooms to `diagnose` of release 5.0.0 and of the new rules. The truth is model-labelled, from the injected fault.

**How it showed.** Each cell counts tickets as right, `inconclusive` and wrong. Bold is still open.

| scene | 5.0.0 | as found | now |
| --- | --- | --- | --- |
| a relay drops 10 to 20% to most viewers for minutes, and a background tab asks | 8, 2, 0 | 1, 0, 9 | 8, 2, 0 |
| the same at 6% | 10, 0, 0 | 4, 0, 6 | 10, 0, 0 |
| two decoders stall, and their clients omit optional counts | 6, 0, 0 | 0, 0, 6 | 6, 0, 0 |
| 40% of a relay's hosts have one provider's flaky uplinks | 18, 0, 0 | 0, 0, 18 | **0, 18, 0** |
| one bad uplink beside calls with flaky downlinks | 12, 0, 0 | 0, 0, 12 | **0, 12, 0** |
| one bad uplink among flaky lines on all relays, in 120 draws | 116, 4, 0 | 102, 16, 2 | **ten of those that changed: 0, 10, 0** |
| a relay refuses one or two tagged newcomers in each of 30 rooms | 30, 0, 0 | 0, 30, 0 | **0, 30, 0** |
| a bad uplink, and an audience that reports every 20 s | 12 of 48 wrong | 12 of 48 wrong | **32, 4, 12** |

## The wrong blames that are mended

| cause | fix | test |
| --- | --- | --- |
| A long report's witnesses shared its loss only if they peaked at one moment, and a steady fault has no peak | They also do if a fifth were hit at most moments | `TestARelaysSteadyFaultIsNotPutOnABackgroundTab` |
| At 6% each victim crosses the threshold in other seconds, so only a tenth are hit at a time | They also do if 30% were hit at any time. A crowd's own lines give about 20% in a minute | the same |
| A mark that never fired in our own rooms was deleted | It is back | `TestTwoStalledDecodersDoNotConvictTheirRelay` |
| The survey of the way in convicted on a few rooms with many bouts each | It convicts only if 85% of the rooms were hit as a whole | `TestOtherPeoplesFlakyLinesDoNotConvictASendersRelay` |

For the light fault I drew 150 more rooms, with 4 to 10% of loss at the relay or the sender, 6 to 40 viewers, and reports of 30 or 60 s. Release 5.0.0 had 79 right and 15 wrong, and the rules before this fix 60 and 40.
My first bar of 40% left 17 wrong, as a fault on half of the viewers marks only a third. With 30%, each ticket is graded as in 5.0.0. Of the 15 wrong, I read eight: the relay failed just half of one room, which the rules take for neighbours on one line.

**Cost.** One pass over a long report's outcomes, and no new question. A few witnesses can reach 30% by chance, and then count as they did in 5.0.0.
The group `background`, on 40 new seeds from 14,600,000, has 654 of 747 right and one wrong, before and after.

## What is left

- The survey of the way in still doubts an uplink where a quarter of the relay's rooms have bouts. It counts bouts as independent, though they cluster by person. Counting rooms is untried: `TestABadUplinkBesideOtherFlakyRoomsIsNamed`.
- Refused newcomers are known to be on different networks only by the tags of neighbours in the ticket's room. The votes of the viewer's network could show it for the whole relay, which is untried. A lower bar alone would convict a relay of [a school's firewall](newcomers-and-firewalls.md) again: `TestARelayThatRefusesNewcomersOfManyNetworksIsNamed`.
- A bad uplink gets the relay blamed if most of the audience reports every 20 s. A report that holds only an edge of the fault seems to count as spared, which is not confirmed: `TestAnAudienceThatReportsSeldomDoesNotTurnAnUplinkIntoARelay`.
