# A node with a damaged note of a vouch served erased names

**Found by** an independent test of what is kept and who may see it.

**How it showed.** It served them for up to a second after a restart, until another node told it of the vouch.

**Cause.** Only each node's own file said that a shard was withheld.

**Fix.** The shard's log says so too. Its leader lets it go once a majority of its copies' nodes has answered, and none knows of an open vouch. A node whose file was damaged takes a held shard for one that lost data.

**Test.** `TestNothingErasedIsServedByNodesWhoseNotesOfAVouchAreDamaged`.

**Cost.** Such a node may make `status` ask for `erase repeat` once more.
