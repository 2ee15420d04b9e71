# An archive whose mount goes

**How it showed.** With an empty mount point in the archive's place, packs were written there and the disks freed: 0 of 1,200 reports could be read once the mount was back. Erasures and expiry of that time were dropped, and the gauge said 0.

**Cause.** A copy trusted its claim on the folder for 10 minutes, and took "not found" for "done".

**Fix.** The `owner` object is read anew for each step. A pack is absent only if one listing has the owner and not the pack: asking for each in turn can be fooled by a mount that comes back in between.
A directory takes a pack only into a folder that exists. The catalog remembers that the folder was started, so a shard whose packs have all expired does not start again in the mount point.

**A failed try.** At first only a pack counted as that memory. Shards that had none yet started again in the mount point, and lost 4 of 8 rooms. Now having seen the `owner` counts too, for the same URL, and an added shard starts only where shard 0 has.

**Tests.** `TestTheMountIsLostAtEveryRequest`, the others in `archive_gone_test.go`, and `TestALostMountLosesNoReportAndNoErasure` on three nodes.

**Cost.** One or two more small reads a round. The catalog's last-pack record has two more numbers, which 2.0.0 passes over. An archive that is lost for good no longer starts again by itself once its packs have expired: the runbook says how.
