# A review of hand-over

| found | now | test |
| --- | --- | --- |
| An old cluster that came back went on writing packs to its folder and freeing its disks. The heir deletes packs that it does not know, so those reports would be lost | it writes and frees nothing, and logs the command that hands the folder back | `TestAClusterThatComesBackAfterAHandOverKeepsItsBlocks` |
| An old cluster that was paused still trusted its claim, and deleted the heir's packs | the owner is read for each step | `TestAPausedClusterDeletesNothingAfterAHandOver` |
| A follower renewed the owner after 30 minutes, and the command believed 20 minutes of silence | it renews after 15 | `TestAHandOverIsRefusedWhileAnyCopyOfTheOwnerRuns` |
| Repeating the command wiped out the heir's sign of life, so that a third cluster could take the folder | it leaves the heir's objects alone | the same |
