# Tests failed when the disk stalled

**How it showed.** CI failed in `TestALateRepeatLeavesNoEarlierReportInSilence`: an export was refused, as no copy answered in time. Just before, three snapshots of other tests had each taken 3.383 s, so all had waited for one thing, most likely the disk.

**Cause.** An export or a backup gives up after 2 s, rightly. The tests took that refusal for a failure, and so depended on the machine.

**Looking for the kind.** Each package that runs on real time was run while its processes were stopped for 3 s every few seconds, or with its temporary directory on a file system that was frozen for 4 s, or both. That showed [a bug](first-seconds-of-a-node.md), and these:

| test | cause | fix |
| --- | --- | --- |
| `TestHistoryInADirectory` | a backup's 2 s | as the export's |
| `TestACatchUpThatIsStoppedPurgesWhenItResumes` | the search of the disk listed a file that a compaction then removed | the search begins again, so it also sees the file that replaced it |
| node tests that post reports, at stalls of 7 s | a gateway gives up on a post after 5 s | theirs waits for as long as the test |

Other runs on a crowded machine showed two more. A test took a refused registration for a failure, and now repeats it. The S3 server found one of its ports taken, and they are now reserved until it runs.

**Fix.** The node tests repeat an export, a backup or an erasure's request that has run into the node's deadline. A refusal that comes sooner still fails them, and so does one that lasts for two minutes. No limit, workload or seed changed.
CI also runs eight packages at once, not one for each core.

**Cost.** A node that stalls by its own fault, for between 2 s and two minutes, no longer fails these tests. The fault harness times its answers.
