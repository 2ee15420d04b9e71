# An erasure that got 404 missed a copy that was set aside

**How it showed.** A vouch can make the cluster forget a room, which then lies only in `DIR/aside`. Erasing it gave 404, and the copy stayed for the retention.

**Cause.** A copy went only when its own shard erased something.

**Fix.** Every erasure ends with a command on every shard, and a node deletes the copies that are older than that. A copy whose purge had not ended counts as clean of nothing.
Searching the copy would spare it for other erasures, but means opening a log and a store that may be damaged.

**Test.** `TestAnErasureThatFindsNothingReachesWhatIsSetAside`. The retention's bound has `TestWhatIsSetAsideExpiresThoughTheNodeRestarts`.

**Cost.** Any erasure, even of a mistyped id, deletes all such copies.
