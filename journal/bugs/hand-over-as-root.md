# `sudo freezeframe hand-over` locked the nodes out of a file archive

**How it showed.** An experiment ran the nodes as their own user and the command as root. It succeeded, and the nodes could no longer read any `owner` object, so erasure, expiry and backups stopped.

**Cause.** An object is replaced by a new file, which was root's, with mode 0600. So was the folder's lock, if it was new. It is the fault that [`keys` had](keys-file-group.md).

**Fix.** As root, both get the owner and permissions of the object that is replaced.

**Test.** `TestRootLeavesAnObjectAndItsLockToTheNodes`, which needs root. **Cost.** One more system call for each object that is replaced.
