# A retried `erase room` erased the next meeting

**How it showed.** Two of five nodes were down. The first try erased the room and got 503 from the sweep. The next meeting began under the id, and the command's retry erased its acknowledged reports.

**Cause.** The retry was the same request, which means whichever room has the id.

**Fix.** The command reads the cluster's time first, and every try carries it as `since`. A room that was erased since then is only swept for. The audit entry has that erasure's time, so `erase again` spares the meeting too. A room that began since then, with no erasure before it, gets 409. The first try adds half a second for the clocks' skew, without which a room that was just made got that 409.

**Test.** `TestARetriedErasureSparesTheNextMeeting`, `TestARoomThatWasJustMadeIsErasedThoughClocksDiffer`.

**Not taken.** Retrying with `repeats`: if the first try did nothing, that leaves a room whose sessions are registered ahead, and succeeds.

**Cost.** One more request. A repeat waits until it has the time. Before cluster version 3 `since` does nothing, and there is no sweep to fail. Skew blurs which meeting came first: a retry can give the 409 for a room that was made just before the command, and a first try that also goes to a second node can erase one that began in its first second.
