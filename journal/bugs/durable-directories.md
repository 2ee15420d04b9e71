# Two gaps in durable directories

Both were found by reading, and both were real.

| gap | effect | fix | test |
| --- | --- | --- | --- |
| `RemoveDir` took any failure of `Stat` for absence | after an I/O error, a copy that had to start afresh kept its old history | only "not found" counts | `TestRemoveDirDoesNotTakeAFailureForAbsence` |
| the data directory's parent was never synced | a power cut soon after the first start could take the whole directory, with acknowledged reports | each start syncs the directory's parents, whoever made them. `MakeDir` removes a directory that it could not sync, so a retry does not trust it | `TestSyncPathKeepsADirectoryThatAnotherMade`, `TestMakeDirCanBeRetried` |

**Cost.** A few syncs at each start.
