# `erase again` gave up at the first 429

**How it showed.** On an overloaded machine it exited 1 in the middle of its list.

**Fix.** All `erase` commands heed `Retry-After`, for two minutes an erasure.

**Test.** `TestAnErasureIsRepeatedWhileTheClusterAsksForThat`, `TestAnErasureIsGivenUpInTheEnd`.

**Cost.** In an outage the command takes that long to fail.
