# The webhook never heard an incident's real end

**How it showed.** An experiment had a fault's viewers deliver their reports a minute late, within the allowance. The webhook heard that it had ended after 15 s. It had lasted 55 s, and only `/v1/incidents` ever said so.

**Cause.** An incident that had ended gave events again only if a judgement found it still going on.

**Fix.** From cluster version 4, one whose end moves a lull or more later is opened and ended again, as one that resumes is.

**Not chosen.** To end none until its witnesses' reports are in. A large room always has a straggler, so each end would come two minutes late. An `ended` can therefore still be early, and its `status` is then `provisional`.

**Test.** `TestAWebhookHearsOfAnIncidentsLaterEnd` in `internal/cluster/shard`.

**Cost.** Two more events for each such move.
