# A restore ended every session that was registered since the backup

**Found by** an independent test of what the product tells its users.

**How it showed.** Their reports got 404, with the word that the room was erased. Clients stop for good at that.

**Cause.** A shard had one answer for every session that it did not know.

**Fix.** A shard knows which lane ids it has skipped or not reached, and which slots it never filled. Those tokens get 401. All three clients already renew their token at that and send again what they hold, so none was changed. An erased room's token still gets 404.

**Test.** `TestASessionThatARestoreHasLostGoesOnWithANewToken`.

**Cost.** None. A client without a way to renew its token still stops.

**The same kind.** A cluster that had grown since the backup gave out tokens for shards that the restored one lacks. Those got 503 for ever. They now get 401 once shard 0 confirms that there is no such shard, as a gateway's own map may merely be behind.
