# A room id that lasts for good

## The problem

An id took two million sessions in a retention. A room of a million replaces about that many in 20 minutes of churn, after which every join got 400.
A daily keynote of an hour has some four million sessions a day: 120 million, in 15,000 lanes, over 30 days.

The limit stood for six things, which I found by reading everything that went through a room's lanes.

1. The home kept a hash of every session in memory, and read them all at the first registration after a start.
2. A ticket's first round went to every lane, and loaded it.
3. The home's head and its answers had an entry for each lane.
4. Erasing a name loaded and rewrote every lane.
5. Lanes retired one call after another within 10 s. If time ran out, the last call failed too, and none retired. One session that stayed for good kept all later lanes.
6. After growth, a new lane went to the shard with the fewest of the room's lanes. With 15,000 old ones, all of a day's would have gone to the added shards.

## Which lanes a question goes to

| option | |
| --- | --- |
| a new generation of the room for each meeting | Not built. Nothing marks a meeting's end, and a room may never empty |
| the home closes a lane and keeps its time span | Not built. A token works for a day, so a late report can reach a closed lane. It would have to be refused until the home had opened the lane again, with a new floor for its watermark: a protocol across two logs, on the path of reports |
| **the lane's own shard keeps the span, and a question goes to shards** | chosen (`55c2a5e0`). The report and the note are in one log, so there is nothing to agree on |

The price is a call to each shard that the id has ever used, even for a small meeting after a large one. A room of a million is on all of them anyway.

The note is made at a tick, and not when a copy seals, because the estimate of owed reports is rounded differently for a resting lane, and all copies must give the same.
I had first wanted to keep the span up to date at each report, which would have put work on the hottest path.

Three things tie an old lane to a new ticket. A session that never ended holds the watermark, and counts as missing: both add up, and are in the note.
The third is a person's earlier sessions. I expected that to be the hard part, but no finding has depended on them since they could expire. Only the name does, and the people index finds it.

`go test ./internal/cluster/shard -run - -bench RestingLanes` asks a ticket on a meeting of eight, with lanes of two, in one process on a busy machine:

| the id has had | asking every lane | asking by time |
| --- | --- | --- |
| nothing before | 0.15 ms | 0.20 ms |
| 15,000 lanes | 301 ms | 0.54 ms |

## The directory

| option | |
| --- | --- |
| look only among the sessions near `joined_at` | Not built. `joined_at` may be absent, and an id that is reused days later must get 409 |
| a Bloom filter for each million | Not built. 120 filters take 150 MB at 1% each, and then nearly every new session hits one |
| **a key for each session in the shard's catalog** | chosen. A registration's keys are sought in order, by up to eight goroutines |

`go test ./internal/cluster/shard -run - -bench Directory -benchtime 1x -directory-millions 16` has a million join each minute. On a very busy machine, one copy of the home took this for a session:

| million | in Apply | CPU, with seals and compactions |
| --- | --- | --- |
| the 1st | 20 µs | 12 µs |
| the 4th | 24 µs | 21 µs |
| the 16th | 19 µs | 42 µs |

A million a minute leaves Apply 60 µs for each. The heap was 64 MiB after the 16th, as against 53 after the first. The CPU does rise, by about 7 µs each time the directory doubles. 120 million were not measured.

## What is left

- One report from a wild clock widens its lane's span, and the lane is then read for all the time between.
- Lanes of earlier releases do not rest until they change. There are at most 245 in a room, and they go with the retention.
- Nobody has run 30 days of real size. The tests use lanes of two.
