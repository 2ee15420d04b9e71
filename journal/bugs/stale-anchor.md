# An anchor that a vouch had overruled was handed back

Long after a right vouch, the vouched node was wiped, and resumed on one peer's word.

**Cause.** The holder was cut off during the vouch, and nothing told it later that the anchor was void.

**Fix.** A holder repeats four times a second what it holds. A running copy that does not know that anchor releases it.

**Tests.** `TestAnAnchorThatAVouchOverruledIsNotHandedBackLater`.

**Cost.** One more small message while an anchor is held.

## A holder that was paused

A holder that slept through the vouch handed the anchor back if the copy had been rolled back before it woke. A process knows its own pauses, so after one of 5 s it now drops all that it holds. It checks that as it testifies, since a question can come before its first tick.
`TestAPeerThatSleptThroughAVouchLetsNoRolledBackCopyThrough` shows it. The cost is a vouch if one node is dead, a second is restarting, and the third stands still for 5 s, all at once.

## A holder that was cut off

A is away, and C holds B's anchor. Take two runs:

1. B's machine loses power. Later it starts with its own disk.
2. C is cut off. A returns, B is vouched for, and the two acknowledge reports. A dies, B is rolled back to its disk from before the vouch, and the cut heals.

B's disk is the same in both, and so is all that C has heard. The first must go on without an operator, and the second must not. No rule for B and C can do both.

| attempt | why not |
| --- | --- |
| note the vouch on B's disk, or on A's | The first is rolled back, and the second is dead |
| keep a hold only while B's port refuses connections | A machine that reboots, or a pod that moves, refuses nothing. A firewall can refuse for a node that runs |
| refuse to vouch for a copy that may be anchored | If C is lost for good, the shard would never come back |

**Fix.** Only time can part the two runs, so the second is made to take longer. A hold lapses five minutes after the copy last renewed it, and a vouch waits until any hold of an absent peer has lapsed.
This had been rejected because every vouch would have to wait. But the copy's log can say where it is anchored. That note would prove nothing after a rollback, yet a vouch is the operator's word that there was none. So only a copy that is anchored to the absent node waits, and not even that one if the node's machine refuses connections.

**Tests.** `TestAPeerThatMissedAVouchLetsNoRolledBackCopyThrough` fails without the lapse, and without the wait. The wide simulation used to spare a disk while an overruled anchor was held. It no longer does, and passed 600 seeds with a vouch in each.

**Cost.** A restart beside a dead node needs a vouch if its machine is silent for over five minutes, so `TestACopyWhoseMachineWasLongSilentNeedsNoOperatorBesideADeadPeer` is expected to fail. At first any restart that slow did, as an independent test of this fix pointed out, so a closed port now renews the hold: `TestAHoldLastsForAsLongAsItsCopyIsSeenNotToRun`. A vouch waits up to 5 min 15 s if the copy was anchored to a machine that is now silent. What follows a vouch now rests on clocks that run at about the same rate.

**What is left.** A firewall that refuses connections makes a running node look stopped, and `--accept-loss` does not wait. The loss then still needs the cut, the vouch, a death, the rollback and the healing. Unless the holder is refused too, all must come within five minutes. `TestAPeerBehindAFirewallThatRefusesLetsNoRolledBackCopyThrough` shows it, and is expected to fail. Waiting for a closed port too would end that, and would add five minutes to a common outage: nodes are stopped in turn, and the last does not start again.
