# The repeat of an erasure deleted later verdicts and links

**Found by** two independent tests, of erasure and of the operator's tools.

**How it showed.** A person's name was erased, and they then joined another room without a name. `erase repeat`, or the nodes' own repeat after a vouch, deleted all of that room's issued verdicts and customers' links.

**Cause.** Any nameless session counted as one whose name the repeat had just taken, and the erasure's end removed notes whatever their date. The later session also got a tombstone, which then cost it its `left_reason`.

**Fix.** From cluster version 8, a repeat spares a room that had nothing of the person by the erasure. In any other it removes the notes from before the erasure. It removes later ones only if the name can have come back: some note has it, and the room has had a session of theirs from before the erasure. The home decides that from what it has stored, so a try that broke off changes nothing. Only the sessions that the erasure concerns get tombstones.

**Wrong guess.** The first idea was to remove notes only if this very try had taken a name. A second try would then have spared the notes that the first had left.

An independent test found that the first fix still took the earlier notes of a room that the person had joined only later.

**What is left.** A past stay that is loaded after the erasure counts as from before it, so a repeat takes that room's earlier notes.

**Test.** `TestARepeatTakesOnlyTheNotesThatCanHaveTheErasedName`.
