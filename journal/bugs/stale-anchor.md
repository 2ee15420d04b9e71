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

### The first fix: a lapse

Only time can part the two runs, so the second is made to take longer. A hold lapses five minutes after the copy last renewed it, and a vouch waits until any hold of an absent peer has lapsed.
This had been rejected because every vouch would have to wait. But the copy's log can say where it is anchored. That note would prove nothing after a rollback, yet a vouch is the operator's word that there was none. So only a copy that is anchored to the absent node waits, and not even that one if the node's machine refuses connections.

That passed 600 seeds of the wide simulation, and had three faults. A restart beside a dead node needed a vouch if its machine was silent for over five minutes. A vouch could wait for 5 min 15 s. And a closed port counted as a stopped process, so a firewall that refuses connections brought the loss back, as did `--accept-loss`, which did not wait.

### The fix: the operator says which run it is

The wrong guess was that only time can part the two runs. The second has an operator in it, who can stop C or see that it is off. So a hold no longer lapses, and a vouch is refused until it names the absent holder with `--stopped`. `status` prints that command. `--accept-loss` needs the name too, and a name is refused if its node answers. The word counts only until the copy next sends or inherits an anchor.

| part | what it gains by itself |
| --- | --- |
| the name in place of the probe and the wait | `TestAPeerBehindAFirewallThatRefusesLetsNoRolledBackCopyThrough` passes, and a vouch is taken at once: `TestAVouchThatNamesTheHolderAsStoppedIsTakenAtOnce` |
| no lapse | `TestACopyWhoseMachineWasLongSilentNeedsNoOperatorBesideADeadPeer` passes |

An operator who cannot reach C need do nothing: `TestAGroupWhoseVouchWasRefusedResumesWhenTheCutHeals`. The wide simulation's operator now vouches blindly half of the time, and otherwise stops the holder first. It passed 300 seeds with vouches in each, and 500 with vouches in every other.

**The upgrade.** A node of 4.0.0 still takes a vouch after its wait, and counts on the lapse. So holds lapse as before until cluster version 7: `TestAHoldLapsesWhileACopyOfRelease4MayCountOnThat`. A flag in the anchor would have ended the lapse sooner, but a node may go back to 4.0.0 after it has sent one. On real processes, the printed command brought back all 30 reports with the vouched node on either release and its holder on the other.

**Cost.** A script that vouches without reading `status` gets 409 where the node was anchored to the absent one. The message has the flag.

**What is left.** A copy that has lost its log does not know its holder. Its vouch needs `--accept-loss`, which is the operator's word that the absent node has stopped and is gone for good, so I ask for no name there. A false word of either kind can still end in the loss. That is why a holder still drops its holds after a pause of 5 s: a frozen machine is the likeliest to be taken for a stopped one.
