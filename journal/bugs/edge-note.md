# A note could stop its shard

**How it showed.** With the edge key, a note whose key began with a zero byte was stored. Once the room's old notes were looked for, the shard saved nothing more.

**Cause.** Notes' dates are kept under such keys, and a value that was no date counted as damage.

**Fix.** From cluster version 3 such a key is refused. Where one is stored already, or takes a date's place, it is passed over until it expires. A Register for a home lane, which an edge could also send to go round the home's checks, is refused too.

**Test.** `TestANoteFromAnEdgeCannotStopAShard`, `TestANoteInThePlaceOfADateStopsNothing`, and `TestNoOddCommandOfAnEdgeStopsAShard` for the other commands.

**Cost.** None.
