# A review of hand-over

| found | now | test |
| --- | --- | --- |
| An old cluster that came back went on writing packs to its folder and freeing its disks. The heir deletes packs that it does not know, so those reports would be lost | it writes and frees nothing, and logs the command that hands the folder back | `TestAClusterThatComesBackAfterAHandOverKeepsItsBlocks` |
| An old cluster that was paused still trusted its claim, and deleted the heir's packs | the owner is read for each step | `TestAPausedClusterDeletesNothingAfterAHandOver` |
| A follower renewed the owner after 30 minutes, and the command believed 20 minutes of silence | it renews after 15 | `TestAHandOverIsRefusedWhileAnyCopyOfTheOwnerRuns` |
| Repeating the command wiped out the heir's sign of life, so that a third cluster could take the folder | it leaves the heir's objects alone | the same |

**The old cluster's retention does delete packs that a backup refers to.** It deletes only reports that are past the retention, which promises just that, and it cannot know which backups are kept.
So this stays, and the docs say to copy the archive beside a backup that must last longer. The restored cluster gives 503 and no part of them, and goes on archiving: `TestABackupWhosePacksHaveExpiredGivesNoPartOfThem`.
