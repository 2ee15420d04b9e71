# People who never connected were on no page

**Found by** an independent test of what agents and operators are told.

**How it showed.** An incident said that 20 of 20 could not connect. Its file was empty, and each room's summary said that nobody lost picture or speech. Such a person's own row was green for 6 s if their app listed the tracks.

**Cause.** A verdict finds such a time apart from the episodes, and the pages' reader knew only episodes. A large room read a session with no track only after it had taken one in.

**Fix.** The reader gives that time as a loss that names no stream, and a juror's verdict on it is a testimony. The windows cannot tell such people from a lobby, so a large room reads some of those who have taken in nothing, by relay and half minute, and gets its leads from them. Those who wait for a sender who cannot connect lose that time too. A listed track is not well before the connection is up.

**Test.** `TestACrowdsPagesSayWhatItsPeoplesVerdictsSay`, `TestThoseWhoWaitForAHostWhoCannotConnectLoseThatTime` and `TestAPersonsRowIsNeverWellWithoutReportsOrAConnection`.

**Cost.** A large room's list of episodes and its summary may take one more toll. In `BenchmarkStormPages` on 8,000 viewers, two runs each, the list went from 72 and 79 ms of CPU to 79 and 86. The summary and the timeline did not change beyond their noise.

My first version read a sample of any lobby, which took the timeline of a lobby of 20,000 from 7 ms of CPU to 160. Those who get their first stream with everybody else are now passed over, and it takes 7 ms again. A view that ends before the event has begun still pays for the sample.

**A second tab.** An independent test of this fix found that a tab which never connects made a victim of somebody who watched well in another. The reader now asks what a verdict asks: whether another of their sessions listed streams for most of that time (`TestASecondTabThatNeverConnectsCostsItsPersonNothing`). A second test found that it missed the long report of a tab in the background, which it now reads. A lane sees only its own sessions, so a toll of several lanes names those who had no connection. If any had two sessions then, their reports are read, and the toll is taken again with the times in which they watched (`TestASecondTabCostsTheSameInAnyLane`). That costs one round for each thousand who could not connect, and nothing if all could. A second toll is taken only if it would differ.
