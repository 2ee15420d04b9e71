# Renewing a token brought back the names of an erased room

**Found by** a review of [the design of tombstones](../session-tombstones.md).

**How it showed.** A room was erased during its meeting. The backend renewed a token, and the session was stored again with its name.

**Cause.** A renewal and the loading of a past room are the same request, and the manual allows the latter.

**Fix.** The requests are the same, but their histories are not. Only a session that has not ended needs a token. Its tombstone now says so, and such a session never gets its name back.

**Tests.** `TestARenewalBringsBackNoNameOfAnErasedRoom`, and the model of erasures, which now has this rule.

**Cost.** A past room whose sessions were never ended is loaded again without names.

**What failed, or is left.** The session itself is stored, under its ids. Refusing it would lose the reports of a new meeting that uses the same ids and gives no `joined_at`. A backend that repeats the first registration of a session that has ended still loads it again, name included.
