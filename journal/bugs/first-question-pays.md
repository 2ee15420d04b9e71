# A test of memory failed one run in six

**Found by** CI, under the race detector.

**How it showed.** `TestStoredReportsOfInventedTracksCostAQuestionLittleMemory` said that a timeline took 204 MiB, where 200 are allowed. Other runs of the same code gave 180.

**Cause.** The test asks one shard three questions in the order of a map, which Go draws anew each time. The first pays for reading the windows, so only a timeline that came first passed the limit.
A quarter of its memory was garbage from one list of 179,200 streams, which `append` grew by a quarter at a time.

**Fix.** That list now doubles, so a cold timeline takes 168 MiB, and 185 under the race detector. The test restarts the shard before each question, so every run measures the worst order. Its limits are unchanged.

**Test.** The same one, which now fails in every run under the race detector without the fix.

**Elsewhere.** The five other tests that limit a question's or a block's allocation were measured with and without the race detector. None uses over two fifths of its limit.
