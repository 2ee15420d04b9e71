# The console said more than it knew, and lost what the agent had done

**Found by** an independent test of the console against the verdicts, which listed 19 faults. They have three causes.

**A page filled a gap in its data with the healthy case.**

| what it showed | now |
| --- | --- |
| "All 2 fine" on a relay with eight silent viewers | The timeline counts the missing reports of each row, and every row of viewers goes through the one function that hatches |
| "Shared episodes: none" for time that was not loaded | "not loaded" |
| A member's own missing seconds as "no data", and a host's row as nothing else | The customer's view keeps their own reports, stays and upload, and uses the agent's cells |
| A question back as settled, while reports were awaited | Such a refusal counts as a passing one, so the code that retries any other refreshes it |
| "The console stays locked", while another port of the host was signed in | The mark of a sign-out under way is a cookie, with the scope of the sign-in's own. I first meant to soften the sentence, but the other port can end the sign-in at once |

**A page made a figure up from one that it had at hand.** A summary gave each cohort's incident all that its members lost at any time. It now reads that incident's own list, which costs a request for each incident whose tag the room has. The filter Hit counted other rooms. A person's page took "no side" from a verdict that had judged only six episodes, and now asks for each of the rest, one at a time.

**State lived in a component.** Back folded the older stays, the end of a sign-in dropped a draft, and the view stayed where a waiting verdict had put it. The first is now in the address, the second in the tab's storage until a sign-out, and the third follows until the agent moves it.

"Sum up the time before" led to empty hours with no way on. The server does not know where a room's meetings lie without reading every session, so the links now leave one end open, which makes the next summary lead on, and one goes to the room's first hours.

**Tests.** `unknown.test.ts` and `ticketbox.test.ts`, and additions to `figures.test.ts` and `lists.test.ts`. Cohorts, other rooms and the provisional question are made-up answers there, as they take a fleet or minutes.
