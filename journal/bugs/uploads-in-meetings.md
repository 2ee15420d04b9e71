# A provider that failed uploads in meetings gave each sender an incident

**Found by** an independent test of how incidents and verdicts agree. In 16 meetings of five, one person in each was on a provider that lost their uploads. There were 16 senders' incidents beside the provider's. If nothing got through at all, the provider had none.

| cause | now |
| --- | --- |
| [A sender's incident asks for the cohorts](cohorts-senders-have-incidents.md) only if other rooms voted against the relays. Who loses one sender of four still votes "fine" | It also asks if the sender watches several others |
| A dead uplink is told of no loss, so it left no mark | From cluster version 7, a report that sends and is disconnected leaves one. A browser says so after 5 s, so such a fault is dated 5 s earlier |

**Options.** A search of its own for each such incident takes about 0.1 s of CPU on every shard at the peak. A shared search of open marks would be repeated every 4 s. So these incidents share one search, made when all relays' watermarks have passed the slice. I did not measure it at the peak.

**Cost.** The incident of a tagged sender who watches several others is provisional until then, and is listed meanwhile. A dead uplink of under 7 s still leaves too few marks.
The shared search is known by the totals of the votes and lives for 30 s, so a late report that has no vote can be missed by an incident that is judged again within that time.

**Test.** `TestAProviderThatFailsUploadsInMeetingsIsOneIncident`.
