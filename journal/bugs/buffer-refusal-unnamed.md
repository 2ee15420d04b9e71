# The allowance ran on for a stream that was refused for want of buffers

**Found by** a reading of the places where a gateway refuses for overload.

**How it showed.** Only in a unit test. A gateway that held 128 MiB of unfinished messages closed a stream that brought a long backlog, and went on telling the shard that it served.

**Cause.** That refusal is made below the sessions, in the WebSocket's framing, and did not tell them.

**Fix.** It names each session of the connection as waiting, as the other refusals do.

**Test.** `TestUnfinishedMessagesAreBounded` in `internal/server/listener`.

**Cost.** None.
