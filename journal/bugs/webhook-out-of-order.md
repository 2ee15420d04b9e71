# A webhook heard `opened` after `ended`

**Found by** an independent check of the webhook's posts while nodes were paused.

**How it showed.** The node that posts was paused for 10 s. Some incidents were heard as opened, ended and opened again, and for a few that was the last word. The repeats did have their old ids.

**Cause.** An incident's next event was posted as soon as the one before had been answered, while that was still on its shard, so the next monitor began again with it. A monitor that woke also went on with the posts that it had listed, or begun to connect for.

**Fix.** An event waits until its incident's earlier ones have left the shard. A list of events is good for 4 s after it was asked for, and a post checks that once more when it has its connection.

**Tests.** `TestAnEventIsNotPostedWhileAnEarlierOneCouldBeRepeated` and `TestAnEventThatIsOutdatedOnceTheReceiverIsReachedIsNotSent`.

**Cost.** An event that is queued behind another of its incident comes 2 s later. A post that is held back reaches the receiver as a request with no body, and is tried again.

**What failed, or is left.** Without the last check, up to 3 of 40 incidents still got a late `opened`. No sender can stop a post that has left it, so a receiver should still drop the ids that it has seen.
