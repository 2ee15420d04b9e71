# A restored node needed its backup for ever

Superseded by [init](../init.md).

**How it showed.** A node keeps `--restore` on its command line. Once the file was gone, it could not restart, nor be rebuilt from its peers.

**Cause.** The backup was opened and checked at every start.

**Fix.** A backup that cannot be used is an error only at the moment of founding. The file is also closed once the node has joined, so deleting it frees its bytes.

**Tests.** `restore_flag_test.go` in `internal/server/node`.

**Cost.** A mistyped path is a warning at once, and an error only when all founders have met.
