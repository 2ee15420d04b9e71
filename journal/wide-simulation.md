# A wider simulation of the consensus

The simulation had no snapshots, no damage and four hosts. It now also cuts logs, fetches machines through the real repair code, flips bits in running and stopped logs,
fills disks, cuts the power, drains several nodes at once, grows from two hosts to five, and vouches. Each apply is checked against all earlier ones, with the index before it, so a lost entry shows even where a snapshot hides it.

Its vouches are truthful: for a disk that has not been put back, or one that knows of its loss, and while no other copy has forgotten anything. One more test vouches for anything, and wants only that the copies end up the same.

With the known bugs fixed, long runs found three more. Each now has a scenario of its own, which fails on nearly every seed without its fix.

| found in | what happened | fix | test |
| --- | --- | --- | --- |
| 3 of 3,000 runs that grow from two hosts | One of two copies was moved. Its removal was committed by itself and one other, and it deleted its copy. One lost disk then lost acknowledged commands | While three voters become two, the acks of the one that leaves do not count | `TestAMoveOfOneOfTwoCopiesLeavesNoCommandOnOneDisk` |
| 1 of 500 runs with any vouch | A log was damaged while its node ran, and a vouch started it again after the machine. The machine had that only in memory, so no copy could ever reach the log's start | A copy that salvages its log opens its machine again from the disk | `TestAVouchStartsNoLogAfterWhatAMachineHoldsOnlyInMemory` |
| 1 of 2,500 runs with any vouch | A disk was put back to before a vouch, and vouched for again. Two histories had the same era and terms, and the copies differed for good | An era is numbered by the second in which it begins, if that is higher than the next number | `TestAVouchForADiskThatHasForgottenTheLastVouchBeginsAnotherEra` |

About one run in 2,000 with `-vouch` ended in a wait, and lost nothing. In the one that was traced, a vouched disk had been put back, both followers were behind the log of a leader that had restarted, and both were set aside.
The power went before they had caught up, so they asked for a vouch as two emptied copies do. The others ended with the same message. That is right, so a run that vouches ends with the vouches that are asked for, and must then have every command.

Terms after a vouch are now large numbers, which is all that these cost.

After these fixes, 3,000 seeds of each of the six random tests passed, and so did 3,000 of each of the three wide ones with `-vouch`. So did 800 new seeds of each after the last change to the package.
