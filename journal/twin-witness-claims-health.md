# A witness who claims health cannot be found out

Two viewers are on a relay, which fails them both. The room's senders are on other relays, or lose nothing on the way in, and the relay has no other rooms.

| world | first viewer's reports | second viewer's reports | everybody else's |
| --- | --- | --- | --- |
| the relay fails, and the second viewer's client reports health | damaged | healthy | healthy |
| the first viewer's downlink fails, and all are honest | damaged | healthy | healthy |

**Proof.** The two recordings are the same byte for byte: `TestALyingWitnessTurnsARelaysFaultIntoADownlinks` makes both with the simulator and compares them.
A verdict is a function of the reports, so both worlds get the same one. "Viewer" is wrong in the first, and "relay" in the second.
`inconclusive` is wrong in neither, but the second world is the basic scene of one viewer's loss, which must get its answer.
The argument holds for any number of witnesses, if all but the complainant lie.

**What is done.** The rules take reports at their word unless they contradict themselves. A lie must be told by all the others on the relay, and other rooms outvote it.
Only evidence that does not come from clients, such as the relay's own counters, could do more.
