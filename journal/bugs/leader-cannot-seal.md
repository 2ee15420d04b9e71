# A leader that could not seal stopped its shard

**Found by** an independent test of storage.

**How it showed.** One history file of a shard's leader failed its fsyncs. The shard refused reports with 429, though two copies were well.

**Cause.** The seal tried again without end, and the Raft group never heard of it. Unsealed reports piled up until the leader admitted no more.

**Fix.** Such a copy hands its leadership over, and takes none until it has sealed. If all copies fail, the leader stays.

**Tests.** `TestALeaderThatCannotSealHandsOverAndStatusSaysWhy` and `TestACopyAilsForAsLongAsItsSealFails`.

**Cost.** The shard pauses for one handover, and its nodes' leaderships are uneven until the disk works again.
