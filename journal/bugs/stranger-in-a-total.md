# A relay answered for the rooms of another that had the same total

**Found by** the fault harness, in 1 of 29,634 checks of `other-rooms`.

**How it showed.** A relay failed all ten of its rooms, and the final verdict was `inconclusive` (`other-relays-too`). `diagnose` gave the same on the room's export, so the slow machine and the backup just before it had no part in it.

**Cause.** [A total](../controls.md) is that of one of 4,096 groups of relays, and a control took the accused relay's group for the relay. A healthy room's relay had hashed into that group. The control thus saw 10 troubled rooms of 11, and a relay that spares a room needs far more from its controls than one that spares nobody.
The run had 42 relays in those seconds, so the chance was 1 in 100. In a fleet of 300, one relay in 14 shares its group for as long as both keep their names. The comparison of a chronic relay's rates had the same fault.

The symptom was that of [an earlier fault in the weighing](../weighing-causes.md#other-relays-that-have-faults-of-their-own). But the guard which mended that one held here too, and only the 11 rooms were wrong.

**Fix.** A control also reads the accused relay's own tallies, in the same round. The verdict has mostly read them already. In each second in which the group has more rooms than the relay, they replace the group's total.

| option | why not, or why |
| --- | --- |
| more groups | It makes the fault rarer and no smaller. It loosens the bound on invented relays, and changes what nodes and exports carry |
| the shards count the accused relay apart | The totals would depend on the question, so no owner could share them and no export could carry them |
| always use the relay's own tallies | A provisional verdict would hold the accused relay against totals that are up to 5 s older |
| make the rest of the group a witness | The two readings are of different moments. Own rooms that report between them would be another relay that failed in perfect step |
| **replace the seconds that have strangers** | Chosen. It changes no format, and exports that were made earlier are judged correctly too |

Only the last was built.

**Tests.** `TestARelayIsBlamedThoughAStrangerSharesItsTotal` has the export of the failed run. `TestAChronicRelayIsBlamedThoughAStrangerSharesItsTotal` gives a chronic relay a busy, healthy neighbour. Both are `inconclusive` without the fix.

**What is left.** The stranger is no witness for or against that relay, and two other relays in one group are one witness. A provisional verdict that lacks a shard still reads the whole group.
