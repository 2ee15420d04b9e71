# One node with another archive

**How it showed.** One node had a mistyped `--archive`, and wrote its own packs 1, 2, 3 there. Once corrected, it took the others' packs for its own, and an erasure wrote zeros at its offsets: 4 to 6 of 8 other rooms were unreadable on every copy.

**Cause.** Any copy could start a folder, and a pack was known by its number and size alone.

**Fix.** Each copy signs a roll in the archive, and works only while most of the shard's copies have signed there. Before a pack is overwritten or deleted, its head and indexes must not contradict the catalog, which also covers what 2.0.0 has left behind.

**Not chosen.** An identity that is agreed through the log. If the mistyped node leads, the log agrees on the wrong archive. And a moved archive has the same identity in both places, so a node that keeps the old URL is not noticed.
A signature runs out before `--keep-local` does, so that node frees nothing of what it wrote meanwhile.

**Tests.** `wrong_archive_test.go` in `internal/storage/history` and in `internal/server/node`.

**Cost.** A small write for each copy every half hour. A shard archives nothing while fewer than two of its three copies reach the archive. The roll waits for cluster version 3, as 2.0.0 does not sign.
A copy that 2.0.0 let free its disk into another archive reports failures on erasures until it is rebuilt; other copies answer for it.

**What cannot be told.** A URL that most nodes share, or that of a lone node, is the archive at its first use: an empty place that takes writes looks the same whether or not it was meant. Nothing is lost, as the packs are there, and a later change of the URL is refused until they are moved.
