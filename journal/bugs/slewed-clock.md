# A clock that was being slewed got its owner blamed

**Found by** an independent test of the clients.

**How it showed.** A time service took 83 ms a second off one listener's clock. A shared episode was placed 2.4 s early for her, and the final verdict blamed her.

**Cause.** All three clients compared the wall clock with the steady one only between two readings, and so kept exchanges that no longer described it.

**Fix.** They compare it with where it stood when the exchanges were last forgotten. They also drop each exchange that a new one contradicts.

**Test.** `TestASlewedClockKeepsNoExchangeThatItHasMovedAwayFrom` and its twins in the other clients, and the conformance rule "exchanges go that a new one contradicts".

**Cost.** A client asks for the time each second while its clock is slewed.

**The second fix.** Where the steady clock is slewed too, only the next exchange shows it, which could be 30 s away. On a real cluster, nine rooms lost their host for a second, each at another point of one listener's slew. She got the right side in three, `viewer` in two, "No episode" in two and `inconclusive` in two.
The clients now ask every 9 s, so with each message of gathered reports. All nine were then right, and at most 0.8 s off.

**Its test.** `TestASlewOfBothClocksMisplacesNoReportByASecond`. The test that had been expected to fail demanded 266 ms, which takes an exchange every second and so would end all gathering. No promise names that figure, so the new one is looser in its bound.

**Its cost.** A crowded edge writes to each client every 10 s, where it did every 30 s. [The cost of the bug fixes](../cost-of-the-bug-fixes.md) includes it.

**What failed.** At first only a message that came 9 s after the last question asked again. A turn just after an eager question was thus skipped, and an independent test got 6 to 8 wrong finals in 100 rooms. My test had tried every start of the slew, but only the best phase of the turns. A message on its turn now counts the silence that will follow it. `fresh_time.test.ts` tries each phase.
