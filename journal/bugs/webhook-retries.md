# The webhook dropped events too soon

**How it showed.** Release 2.0.0 dropped an event after an hour, and ignored `Retry-After` and 410.

**Cause.** Shards list only their oldest 128 events, so those that a receiver refused had to go, or they held up the rest.

**Fix.** The monitor tells the shards which incidents' events are resting, and they list others in their place. Events are tried for four days from cluster version 3, and for one before. `Retry-After` pauses all posts for up to a day, and 410 for a day.

**Tests.** `TestEventsOutlastAReceiverThatIsDownForDays`, `TestEventsThatAreRefusedAreKeptAndHoldUpNoOthers`, `TestAnAnswerCanPauseAllPosts`.

**Cost.** Undelivered events stay on the shards for four days.
