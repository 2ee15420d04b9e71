# A list of incidents did not say that some had expired

**Found by** an independent test of the operator's tools.

**How it showed.** A list whose span reached back beyond the retention got 200, with nothing to tell it from a whole one.

**Cause.** Each shard left out what had expired, and did not say up to when.

**Fix.** The list has `expired_before`.

**Tests.** `TestAListOfIncidentsInAPartlyExpiredSpanSaysSo`, `TestAListOfIncidentsSaysWhatHasExpired`.

**Cost.** One more field in each shard's answer.

**Not chosen.** A verdict on such a span is refused. But a list is often asked with no `from`, or for the last week, and a refusal would break those programs.
