# The manual's `left_at` recipe overturned a final verdict

**Found by** an independent test of the LiveKit adapter.

**How it showed.** A viewer made a full reconnect and was cut off 22 s later. Her verdict became final, and was then revised.

**Cause.** The recipe looked once, a minute after any `participant_left`. It found her absent in the outage, and registered the time of the reconnect, so nothing more was awaited.

**Fix.** Each webhook restarts the wait, which now outlasts LiveKit's reconnects and the lateness allowance together. If she returns even later, her `left_at` is moved ahead.

**Test.** `web/client/test/manual/livekit.test.ts` runs the page's code.

**Cost.** After a crash, the room's verdicts are slow to become final for six minutes instead of one.

## Webhooks that never come

An independent test against a real LiveKit had 1,000 people leave in 2 s, and 314 webhooks reached a receiver that took 20 ms. The recipe set a timer for each webhook, so the others never got a `left_at`, and a sleeper whose return was dropped kept an early one.

The recipe now lists the rooms once a minute, and whoever has been absent for six minutes has left. Webhooks only add what happened between two looks: without them, somebody who is cut off again and again could be absent at every look. A dropped webhook now makes `left_at` up to a minute later than the truth, which is the safe side.
The manual's test drops the webhooks of a crash and of a return. The new recipe has run only against the stand-in.
