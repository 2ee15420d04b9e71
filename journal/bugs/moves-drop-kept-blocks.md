# Replacing nodes destroyed reports that they still kept

**Found by** an independent test of operating a cluster.

**How it showed.** The archive lost its packs within `--keep-local`, and all rooms were still served from the disks. The three nodes were then replaced one by one, and all 24 rooms were gone.

**Cause.** A new copy was sent nothing that had been archived, and was to fetch it from the archive later. The old copy was deleted before that. Rebuilding an emptied disk, repairing a damaged block and catching up after an absence all went the same way.

**Fix.** A catch-up ends only once it has every block that its peer keeps. Holding the old copy until the new one had read the archive would have mended only moves, and would have stopped them while the archive is down.

**Tests.** `TestKeptBlocksOutlastEveryCopyThatSealedThem` and the others in its file. One earlier test asserted that no such block is sent. It now checks that of a thin snapshot, which still leaves them to the archive.

**Cost.** Up to `--keep-local` of reports now come from a peer, before the copy votes.
