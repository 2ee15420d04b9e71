# A stopped relay was `inconclusive` if it answered old checks

**How it showed.** Found by the browser test: `TestMediasoupScenes/sfu-stopped` failed in one of two runs since `1182815`. Both tickets were `marks-of-two`, where the relay was wanted.

**Cause.** As it resumed, the relay answered checks that had waited for 8 s. Those round trips look like an overload's.
The row `cut-off-in-an-overload` in `rules/misfits.go` then doubted the relay, since the sender was cut off too.

**Fix.** The row does not hold if the relay answered nobody meanwhile. This begins `rules_version` 4.

**Test.** `TestRecordedCases/sfu-stopped-late-answers`, which is the failed run's recording.
