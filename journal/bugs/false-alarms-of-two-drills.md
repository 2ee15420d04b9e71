# False alarms of `drive` and `reuse`

An experiment found both. The product was right, and did not change.

| how it showed | cause | fix |
| --- | --- | --- |
| `drive`, given an edge's URL as its help invited, counted the edge's 403 for erasures as broken promises | Only the drills told the workload which gateway has no operator's key | `--edge` names it |
| The drill `reuse` failed on a customer's link that had expired | It wanted 404. A link now ends with the retention, and so gets 401 | It takes 401 from a link that must be gone, and from nothing else |

**Tests.** The drills `up` and `reuse`.
