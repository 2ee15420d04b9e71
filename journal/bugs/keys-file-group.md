# A removed key that went on working

**How it showed.** With `keys.json` installed as root:freezeframe, `keys remove` left a file that the node could not read. It kept its last good keys, and only its log said so.

**Cause.** The new file took the old one's mode, and not its owner or group. A symbolic link was replaced, and the file behind it left as it was.

**Fix.** The new file gets the old one's owner, group, mode and access list, or nothing is changed. A process that cannot reload, or whose cluster keys wait for a restart, shows in `status`, in a gauge and in an alert. An edge tells the nodes, as `status` lists only those.

**Tests.** `TestARewrittenKeysFileKeepsItsReaders`, `TestStatusShowsAProcessThatCannotReloadItsKeys`.

**Cost.** A peer call, `warn.v1`, which a node of 2.0.0 refuses with no harm.
