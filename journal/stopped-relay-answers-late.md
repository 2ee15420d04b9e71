# A stopped relay is `inconclusive` if it answers old checks (open)

**How it shows.** `TestMediasoupScenes/sfu-stopped` failed in one of two runs since `1182815`. Both tickets were `marks-of-two`, where the relay was wanted. Before that commit the same recording blames the relay.

**Cause.** As it resumed, the relay answered checks that had waited for 8 s. Those round trips look like an overload's.
The row `cut-off-in-an-overload` in `rules/misfits.go` then doubts the relay, since the sender was cut off too.

**Fix, not applied yet.** Add `not(peersUnanswered)` to that row. With it the recording blames the relay, and the tests of `rules` and `grade` pass. It has not been run in a browser.

**Test.** The recording is `internal/diagnosis/rules/testdata/misjudged/sfu-stopped-late-answers`. No test reads it yet: move it to `testdata/cases` with the fix.
