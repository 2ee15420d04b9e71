# A slice that could not be judged stayed open, or was tried for ever

**How it showed.** An open incident never ended once a session had sent too much. A slice that failed in any other way was tried again every 30 s, for ever.

**Cause.** The monitor took "too large" for "gone", and stored nothing. It had no limit on tries.

**Fix.** A slice that is too large shows no parts, and the judgement says so. One that fails while the cluster is well waits four times as long each time, and is given up after seven tries. Either is logged and counted, and from cluster version 3 its earlier incidents stay, ended and provisional. A judgement that runs out of time gets twice as much the next time. A shard out of reach counts for nothing.

**Tests.** `TestAnOpenIncidentEndsThoughASessionSendsTooMuch`, `TestACaseThatCannotBeJudgedIsGivenUpAndItsIncidentEnds`.

**Cost.** A slice that is given up may lack an incident. The count of tries starts again when another node takes over.

## Judged in parts

One slice that was too large still cost all its senders their incidents. Twenty sessions that each named 256 tracks on 30 relays were enough, and only in one lane, so a cluster and `diagnose` could differ.

| way | why, or why not |
| --- | --- |
| Halve the time | A jury's counts reach over a minute around any span |
| Ask for the counts in parts, and join them | Those of a meeting of 500 on 150 relays would take some 600 MB |
| **Halve the senders, with a jury for each part** | Only one part's counts are held. Jurors still compare the whole room, and their testimonies join as those of one jury do |

A part is divided above 75,000 streams on relays in the whole room's answer. A lane refuses only above twice that, so the parts do not depend on the lanes. A witness who is too large to read is now passed over, where that failed the whole incident.

**Test.** `TestASliceThatIsTooLargeForOneJuryIsJudgedInParts`.

**What is left.** A part has only senders who report. One sender's streams cannot be divided further, and the judgement then says that it is not whole.
