# A hidden tab's short sleep was reported as time awake, and stored reports went in silence

**How it showed.** A review left two leads in the browser client, and tests on the fake clock reproduced them.

| lead | what happened | now |
| --- | --- | --- |
| a hidden tab sleeps | Nothing counted as missing. But a sleep of 10 to 90 s was one long interval, as a slow timer gives. On scripted reports, a host who slept so for a minute gave their listeners "No episode" | Where packets were flowing, such an interval needs the same signs of a call as a hang. The listeners get `inconclusive` |
| a stored entry's token expires | The entry was removed with no word to the app. So was one that was old, damaged or the fifth | `onError` hears `stored` |

**Not mended.** The reports of that entry were still lost, until [tokens could be seconded](stored-token-expired.md).
A tab with a slow timer that has run for over 4 s of an interval and then sleeps gives up the whole interval, as those counts cannot be dated.

**Tests.** `hidden_sleep.test.ts`, and "stored reports that cannot be delivered" in `stash.test.ts`.

**Cost.** About 70 bytes, gzipped.
