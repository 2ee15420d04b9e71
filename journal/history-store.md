# History: segment files, with Pebble for the index

## The problem

Every 30 s a shard replica seals up to a million reports into one block for each lane. The blocks never change, are read by
lane and time, and are dropped after 7 to 30 days. The key-values beside them must commit atomically with them.
Three replicas pay for every byte written, on the disk that also holds the Raft log, whose fsync is on the path of each ack.

## Both ways

- **In Pebble.** A block's pages are values of 16 KiB, keyed by lane and time, ingested in the same table as the key-values. Expiry
  deletes them and compacts. Commit `0679eeb` has it: `go test ./internal/storage/history -bench Shard -in-pebble`. It passed the same tests.
- **Segment files.** Blocks are appended to a file, and Pebble holds only where they are. Expiry removes files.

`BenchmarkShard`: 12,000 sessions of the standard mix with a lane of 4,000, 120 commits (an hour, 43 million reports), then 64 commits expired.
One run of each, side by side on a busy 32-core AMD EPYC, with the files in the page cache.

| | segments | in Pebble |
| --- | --- | --- |
| CPU to store a report, without coding | 47 ns | 335 ns |
| bytes written for each report | 3.9 | 54.9 |
| bytes on disk for each report | 3.59 | 3.43 |
| list a lane's blocks | 5 µs | 7 µs |
| one session of 4,000 | 86 µs | 192 µs |
| one session of a small room | 50 µs | 54 µs |
| a whole block of 4,000 | 31 ms | 30 ms |
| expiry: time, bytes written | 38 ms, 1 MB | 717 ms, 201 MB |

Segments won. Each commit touches every live lane, so in an LSM tree it overlaps all earlier ones, and compaction sorts
bytes that nobody needs sorted. That was 16 writes of each byte after one hour, and the tree had days still to grow.
Pebble's 4% less disk is an artefact: the benchmark stores the same reports in each commit, and Pebble's compression finds the repeats.

Not tried: keys by time first, or Pebble's value separation. Both should avoid most of the rewriting, by becoming segment files with another index.

## What a failing disk showed

I assumed that Pebble would return a failed write as an error. The test that fails each write in turn, and cuts the power before each, found otherwise.

| what Pebble 2.1 does | what the store does |
| --- | --- |
| ends the process on a failed write of its log or manifest | has no log: an edit is an ingested table. A fatal error freezes Pebble's view of the disk, as a crash would. The next change reopens it and undoes the edit that is in doubt |
| retries a flush or compaction for ever inside `Open` | removes the empty log first, and grants no compaction until it is open |
| panics if a directory sync fails after a marker | syncs the marker itself, where a failure is an error |
| points to a new manifest before syncing its name | syncs the directory first |
| checkpoints an empty manifest if nothing was edited since opening | makes an edit at each opening |
| takes damage at the end of a manifest for a torn write | keeps the last commit's index in a file name, and calls an earlier catalog damaged |

While the disk is too full to reopen the catalog, reads go on through a read-only opening.
Only the last row was foreseen, and the first in part. One flaw is left: an `Open` that fails leaks one of Pebble's goroutines.

The fault harness later found one more: Pebble panics if it runs a requested compaction that it had picked before the request was cancelled.
A purge that gives up now stops all compactions first, and the next change reopens the catalog.

The tests that fail writes do not run under the race detector, which also turns on Pebble's checks of itself. Now and then one of those
panicked: a compaction whose manifest write had failed left the level-0 tables numbered for the version that was never installed.
The new numbers are no larger than the old, so a normal build stays in bounds, and the engine is halted and reopened before it compacts again.

## Rebuilding a replica

A rebuild had only been timed on a few megabytes. `BenchmarkRebuild` copies eight hours of one shard's share of the peak, 2.4 GB, with no network. Three alternating runs on a busy machine:

| | before | after (`f2d5fbf`) |
| --- | --- | --- |
| MB/s | 91 to 96 | 196 to 349, as the shared disk allowed |
| CPU-seconds for each GB, both ends | 16.9 to 18.6 | 3.1 to 4.9 |

I expected checksums and system calls. It was a buffer grown afresh for each 16 MiB, a look-up in Pebble for each block, and the compaction after each small edit.
Blocks are now found in the order of their keys, and the catalog is edited once for about 100,000 of them.
The arithmetic also showed that a fixed 4 GiB of log would not outlast the copy of a shard with 30 days of the peak, so the log that is kept now grows with what has been sent.

## Smaller choices

- **Places in memory.** Listing a lane's blocks, and finding one again for each read, was 7% of a storm's CPU. A lane of up to 1,024 blocks is now listed once between commits.
- **Export** was bound by JSON's reflection, not by decoding. Each layout's JSON is now made once and filled in: 0.76 µs a line against 3.8.
  One room went from 157,000 lines a second, made on four cores, to 316,000 on one (one run of each).
- **Wild clocks.** A client that says it is the year 4000 gives a block with that span. Sorted by end alone, one long block makes every search of
  its lane read to the end, so blocks are classed by length. It would also pin its segment, so expiry waits only for the usual blocks and moves the rest.
- **A commit is gathered in memory,** about 4 MB for a million reports, so that a retry needs nothing from the caller.
- **A snapshot is hard links** opened as a second, read-only store. Expiry, purges and reopening need not know of it.
- **Summaries.** Windows took about 2 bytes a report on a lane of 300 and 0.85 on one of 4,000, and zstd nearly halves both. But unpacking a large one takes 160 µs,
  nine times its decoding, and a first ticket on a keynote reads 150. So only those up to 64 KiB are packed.
- **An idle store** has 2 goroutines, 8 open files and 240 KiB of heap, and opens in 8 ms (`BenchmarkIdle`). Segments are opened for each read.
  Pebble's own compaction scheduler wakes ten times a second, which was a second reason to replace it.
