# An earlier erasure took a later stay's `left_reason`

**Found by** two independent tests, of erasure and of the connectors.

**How it showed.** A stay began after its room's id or its person's name had been erased. It was closed with `left_at` and `left_reason` and no `joined_at`. That got 200, and the reason was dropped. A session that had been loaded again lost its reason even with `joined_at`.

**Cause.** A registration was judged by what it said of itself, and one with a `left_at` and no `joined_at` counted as older than every erasure.

**Fix.** From cluster version 8, a session that looks erased is looked up in its room. If the room has it, the room's erasure cannot concern it, and that of its name goes by the stored times and its tombstone. A further lane does the same for its own sessions, which covers a registration that passes the home in mid-erasure.

**Test.** `TestAStayThatNoErasureConcernsKeepsItsLeftReason`, in nine scenes and two layouts.

**Cost.** One look-up for each session that looks erased. Others pay nothing.

**The fix made a new bug,** which an independent test of it found. If the next meeting used the same ids, a retry of the erased stay's ending put its reason on the new stay. An ending from before the erasure is now the erased stay's.

**What is left.** With the same ids, a later `left_at` and no `joined_at`, a closing cannot show which stay it means. It goes to the stay that the room has.
