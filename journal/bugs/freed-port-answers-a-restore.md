# A restore in a test found another test on its old port

**Found by** the tests of real processes, which ran in a loop beside other work.

**How it showed.** `TestErasuresAreRepeatedAfterARestore` failed once: `init` could not tell whether the backup's cluster still ran, as no answer came from its one node.

**Cause.** The test had stopped that cluster, which frees its ports, and the system hands those to whoever asks next. Only a refused connection shows that a node has stopped, so `init` rightly asked.
Which process held the port was not recorded, so this is inferred from the one other outcome that a probe on loopback can have within a second.

**Fix.** Tests that restore or restart a stopped cluster now end its processes and keep its ports reserved, which refuses connections. The product is unchanged, and so is all that the tests assert.

**Test.** None shows the coincidence itself.

**The same in the console's tests.** CI then failed on `address already in use`: a test of signing in had picked a free port for an edge, and let go of it before the edge started. That was once, beside much other work, and **is not fixed**.
Holding the port with an open connection made the tests hang, in 9 of 16 runs side by side against none without it, so it was taken back. Why they hung was not traced.
