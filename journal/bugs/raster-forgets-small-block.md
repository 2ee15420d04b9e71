# A raster forgot the stragglers of a small block

**How it showed.** `go run ./test/faults --panel --seed 33 --faults 2 --only growth,kill` broke 20 checks of timelines. From the first wave of stragglers on, a keynote's episode compared 7 witnesses too few, at every gateway.
Their reports had been acknowledged before the question, so P10 did not allow that. Nine replays did not show it. No release had the bug, as a seal ended every raster in 4.0.0.

**What the record said.** The shortfall stayed at 7 while later waves were counted, with 4 on one relay and 3 on the other. So the same sessions were missing throughout.
The timeline's grids were right, and so were its probes of an earlier fault. So the sets had the reports, and one raster lacked them.
In the first wave, just 7 of the room's first 1,100 sessions sent what they had held back from seq 14 or before, and they split 4 to 3 over those relays. That fits, but a timeline lists no witnesses, so it is no proof.

**Cause.** After a seal, a [raster](../kept-counts.md) notes the rows that lack something of the new block. It mends each only when a probe reaches its time. Such a probe reads no blocks, so the raster must hold on to the block until then.
It told a block from an unsealed set by `Set.Open`. But a lane with under 128 seats stores no windows, and the set that is worked out from such a block's reports is Open too.
The raster did not hold on to it, mended the rows from the other sets alone, and marked them as right. They stayed wrong for as long as the raster lasted, and a verdict could have read them too.

It took a large lane whose sessions had nearly all given up their seats, stragglers whose reports were sealed before any probe of their time, and a first probe on an earlier time of the same page.
A block whose stored windows do not fit the rules is worked out in the same way, whatever its size.

**Fix.** `Set.Sealed` says that a set will never change, whichever form it has, and a raster goes by that alone.
A vetting still goes by `Open`, which is safe: it vouches for no span that has such a block, so each session is looked at.

**Tests.** `TestARasterCountsTheStragglersOfASmallBlock` has a shard count 292 witnesses of 299 without the fix.
The random tests had missed it because each of their blocks had stored windows, and their lane told blocks by `Open` as well. In `TestRastersGiveTheAnswersOfScans` every other block now has none, and that fails without the fix too.

**A second sighting.** `TestPromisesHoldThroughFaults` then failed in the same way, with wrong digests in tickets too. Its nodes' disks showed that the first waves' blocks of the keynote's first lane had no windows.
I replayed both records' reports and questions on one shard, with a seal every 3 s at three different phases. Without the fix, 41 of 462 answers differed from `diagnose`, and each record had some. With it, none did.

**Wrong guesses.** The log of changes, the kept counts' edits and the windows that are made in slices were suspected first. Reading them showed no fault.
The first draft of the test passed, as it assumed that a block is small if few sessions reported. It is the lane's seats that count.
