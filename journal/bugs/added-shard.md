# A shard that formed late took watermarks back

**How it showed.** Two shards were added, and a cut delayed one. A relay's watermark went back, a final turned provisional, and a late room on the new shard gave a second final.

**Cause.** An added shard's watermarks began at its first tick. But it is asked only once all shards before it run, and meanwhile verdicts were final without it.

**Fix.** It holds no watermark until its log says that it takes rooms, and begins 5 s after its next tick. By then every shard's log says that it runs. Each answer now gives that number, and an asker whose map has fewer asks the rest too. So every watermark that left the shard out is from before its beginning. The 5 s cover a question that read it just before, and the others later.

**Tests.** `TestAnAddedShardTakesNoFinalAndNoWatermarkBack` and `TestALateRoomOnAnAddedShardRevisesAFinal` in `internal/server/node`; `TestAnAddedShardsWatermarksBeginOnceItTakesRooms` in `internal/cluster/shard`.

**Cost.** A second round of questions at a process whose map is behind. It needs cluster version 3.
