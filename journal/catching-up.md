# Catching up by the difference

## The problem

A copy that was away for longer than its peers keep the log, about two minutes at the design's load, fetched its whole shard. So did one with a single bad page.
A broken transfer started again from nothing, and nothing limited its rate.

## Options

| design | why not |
| --- | --- |
| send the blocks after the last common commit, and all keys | With an archive the keys are nearly everything: 950 MB a node beside 20 GB, against tens of MB missed in ten minutes. It also misses erasures and damage in older blocks |
| stamp each key with its commit, and send newer ones | It needs tombstones for deleted keys, which keep erased keys on disk, and a limit on how long a copy may be away. It trusts the copy's own state |
| send the segment and table files that differ | Copies compact, expire and rewrite at different moments, so their files differ where their contents do not |
| **compare hashes of runs of records, as rsync does** | chosen |

Only the last was built. It trusts nothing: an absence, a wiped disk, a copy that is ahead, a lost block and a transfer that broke off are all just a store that differs from the peer's.
So resuming needed no code beyond keeping the half-made copy, and repair by block only has to delete the records of the blocks that fail their checksums.

Blocks are not part of the runs, only their records. A run is about 1 KB of records, which is 40 blocks, so one new block in a lane would have sent up to 39 old ones again.
Records also come by lane, and segments must be filled by time to expire. So the missing blocks are noted, and then asked for by commit, from the peer's live store. No snapshot stays open for hours.

## The cost

Both sides read all their keys, and the receiver purges afterwards, because a name may have been erased meanwhile. So the time grows with the catalog even though the bytes do not.
A tree of hashes that is kept up to date would avoid the reading, at a cost in every seal. It would pay at weeks of the peak, where a shard's catalog has tens of GB.

## Measured

With 20 GB in the archive and 950 MB of keys on a node, one run of each:

| | at `27fc456` | at `ae67e1a` |
| --- | --- | --- |
| a wiped node | 28 s, 1,780 MB | 19 s, 811 MB |
| ten minutes away, for 46 MB of blocks | 14 s, 69 MB | 19 s on a busier machine, 62 MB |
| one shard, empty to whole, in CPU-seconds at both ends | 9.2 | 6.4 |
| a restore of 12 shards | 56 s | 20 s |

I expected the rate limit to be the whole of a wiped node's time, and compressed the stream. But a third of the CPU was compaction: every edit carried the store's state key, so every table overlapped the one before.
An edit now leaves that key out unless it has changed. The restore also runs its shards side by side.

## Not built: voting before the catalog has come

A wiped node votes only once it has the whole catalog, which at weeks of the peak takes hours. A copy whose history is damaged already goes on voting while it fetches.
An empty one could do the same, if it took a snapshot's index and term first and kept the log from there. The shard would then survive a second failure during a rebuild, though its old history would have one copy.
It changes what an acknowledged entry's two copies mean, and the consensus simulation sends no snapshots, so that has to come first.
