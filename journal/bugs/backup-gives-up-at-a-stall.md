# A backup gave up at a short stall

**Found by** the tests, with the race detector on a loaded machine.

**How it showed.** `TestErasuresAreRepeatedAfterARestore` and `TestHistoryInS3ThatStalls` each failed in a backup. Their output was not kept. With the process paused at random for up to 3 s, 7 of 72 backups failed, all in freezing the shards.

**Cause.** That step had an export's 2 s, which a stall and the election after it use up. Reading showed two more ways, which the pauses did not hit. Copies that refused at once were each asked only twice, and a doubt about the clock just after the cut threw the backup away.

**Fix.** The freeze may take 10 s, copies are asked again for as long, and a backup waits for a trusted clock before it begins. None of 72 then failed. The second test repeats slow refusals, so it can only have met one of the other ways, and that was not reproduced.

**Tests.** `TestABackupOutlastsAStall`.

**Cost.** A backup of a cluster that is really down is refused after 10 s instead of 2 s.
