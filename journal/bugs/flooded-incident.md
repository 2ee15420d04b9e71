# A slice that could not be judged stayed open, or was tried for ever

**How it showed.** An open incident never ended once a session had sent too much. A slice that failed in any other way was tried again every 30 s, for ever.

**Cause.** The monitor took "too large" for "gone", and stored nothing. It had no limit on tries.

**Fix.** A slice that is too large shows no parts, and the judgement says so. One that fails while the cluster is well waits four times as long each time, and is given up after seven tries. Either is logged and counted, and from cluster version 3 its earlier incidents stay, ended and provisional. A judgement that runs out of time gets twice as much the next time. A shard out of reach counts for nothing.

**Tests.** `TestAnOpenIncidentEndsThoughASessionSendsTooMuch`, `TestACaseThatCannotBeJudgedIsGivenUpAndItsIncidentEnds`.

**Cost.** A slice that is given up may lack an incident. The count of tries starts again when another node takes over.
