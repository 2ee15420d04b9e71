# False alarms of the fault harness

The first two were traced from their records, and an upgrade run showed the third. No limit, workload or seed was changed.

| how it showed | cause | fix |
| --- | --- | --- |
| The drill `lopsided` found its load even from the start, with seeds 7105 and 9104 | It chose two shards of one leader before the first elections' winners had handed over | It first waits until no leader has changed for 6 s |
| `archive` failed one check of 16,912 with seed 9101 | A client read, 16 s late, the goodbye that a rolling restart had left on its stream | That check passes over such a goodbye, as it did over a stream that a restart had broken |
| `final-stands` failed 10 checks in an upgrade from 3.0.0, with seed 5103 | A revised verdict showed the final that 3.0.0 had given, and the check held that against the new rules | For a time before the upgrade's end, it may also be what the old binary's `diagnose` gives on what was on time |

**Tests.** The drill with those seeds, `faults check` on those records, and `TestOnlyAnUnreadGoodbyeIsNoFaultOfTheArchive`.
