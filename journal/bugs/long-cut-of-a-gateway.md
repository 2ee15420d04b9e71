# A registration was late if its gateway stayed away for over 30 s

Superseded by [a clock for each gateway](../gateway-clocks.md).

**How it showed.** A review of [the wait for refused registrations](refused-registration.md) found it. A backend kept to one gateway through a cut of 45 s. The retry that got through was late, and could make a final verdict `revised`.

**Cause.** Rooms waited for a silent gateway for 30 s at most, so that a dead one would not stop all finals. That put time before a right answer.

**Fix.** Rooms wait for an edge for the allowance, up to 2 minutes from when it fell silent. By then it has sent its clients elsewhere.
They wait for a node for a minute, or the allowance if that is less. One that hangs pauses the allowance for 50 s at most, and one that is cut off fails `/readyz` and sends its clients away at once.

**Tried.** The whole allowance for a node too. The commonest fault then closed no window for 2 minutes, which `TestAShardOutOfReachStopsNoLaterTicket` showed.
And for an edge, the whole 10 minutes of its pause, by the count of edges. An experiment showed that each restart of another process renewed them, so one death could keep all finals late for good.

**Tests.** `TestARegistrationOutlastsALongCutOfItsGateway` in `internal/cluster/shard`, and five cases of `TestWhenTheAllowanceRuns`. One of those held the limit of 30 s, and now holds the new ones.

**Cost.** While an edge is dead, no later time is final in any room, for up to 2 minutes. A dead node does that for up to a minute, where it was 30 s. Verdicts are provisional meanwhile, and incidents still open and end.

**Why there is a limit.** A dead gateway and one that is cut off give the nodes the same inputs. With no limit, one death would stop finals for good. `TestARegistrationOutlastsACutOfOverTwoMinutes` shows what is left, and is expected to fail.

**A node that restarts.** An experiment found that the bound on the wait had dropped this case: such a node never heard the silent edge, and registrations were late after 35 s.
It now counts from when the other nodes last heard every edge, which no restart renews (`TestANodeThatRestartsWaitsForTheRegistrationsOfASilentEdge`). If no node ran on, it has only the time in its file, and may wait less.
