# An archive that was down made the monitor give up incidents

**How it showed.** A review asked what happens if the archive is down for 20 minutes while old slices are judged again, as after an upgrade or an erasure. A test showed that each judgement then lasted until its deadline.

**Cause.** A read goes round a shard's copies for as long as its caller waits. So the monitor never saw the archive's refusal, only a case that ran out of time while every shard was well. Seven of those give a case up for good: its incidents stay missing or provisional.
Each try also held one of the monitor's few turns, for up to 160 s, and live incidents waited behind it to become final.

**Fix.** A judgement's read takes the archive's failure as its answer once each copy has been asked. The monitor does not hold a refusal against a case, and asks again within 30 s.

**Test.** `TestACaseIsRefusedWhileTheArchiveIsDownAndJudgedOnceItIsBack` in `internal/server/node`.

**Not chosen.** The same for tickets. Their wait is short, and outlasts a blip of the archive.

**Cost.** A case that needs a pack which is lost for good is tried until it expires. With 1,024 of them on a shard, its pass after an upgrade waits.
