# A layout was sent again for each part

**How it showed.** A message of 128 KiB grew an edge by hundreds of MiB, and other rooms' posts got 500.

**The cause.** When a shard lacked a session's layout, the gateway added it to each of that session's 7,000 parts. The entry was then too large to read, and failed for all who shared the queue.

**The fix.** The second entry has a layout only where the session's changes, as the first has.

**Tests.** `TestALayoutIsSentAgainOnceForAllOfASessionsParts`, `TestALayoutThatIsSentAgainFailsNoOtherSession`.

**Cost.** None.
