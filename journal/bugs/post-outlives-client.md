# A post went on waiting after its client had left

**How it showed.** From a connection's second post, the handler's context never ended. A post whose client had given up kept its turn, its share of the
session's 64 requests and its body's memory until its shard answered. The test that would have shown it had been changed to leave during the upload.

**Cause.** The [loop for plain posts](../json-posts.md#a-loop-for-plain-posts) took the connection from `net/http`, and with it the goroutine that watches for a close.

**Fix.** A post that is still running 0.6 s after its body was read gets such a goroutine (`listener/postwatch.go`). Reports that were already queued are still saved.

**Tests.** `TestALoopsPostIsCancelledWhenItsClientLeaves`, and the case "its client leaves during a request" of `TestABatchedConnectionIsAnyOther` as it was in 2.0.0. Both fail without the fix.

**Cost.** A timer is set and stopped for each post. A client's leaving is noticed up to 0.6 s late.
