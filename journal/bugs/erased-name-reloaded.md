# Erasing a room let an erased name back in

**How it showed.** After `erase name` and `erase room`, in either order, a renewal of the registration stored the name again.

**Cause.** The name's tombstone was in the home lane, and went with it. Erasing a name in an erased room succeeded and left none.

**Fix.** The lane's own tombstone takes the names over, and the next room of the id starts with them. A renewal without `joined_at` looks like a new session, so the hashes of the name's open sessions are kept too. Loading a room again still works, without that name.

**Test.** `TestAnErasedNameOutlastsTheErasureOfItsRoom`.

**Cost.** 20 bytes or so for each such name and session. It needs cluster version 3.
