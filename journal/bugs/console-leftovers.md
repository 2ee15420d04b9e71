# Five more faults of the console

**Who found them.** Independent tests in Chromium.

| how it showed | cause | fix |
| --- | --- | --- |
| An episode inside a longer one opened the verdict on the longer one | A question was only a span, and a verdict is on the worst in it | An exact ticket takes `culprit`, which the console sends where episodes overlap. It is another question, with a final of its own |
| A room's pages called a provider's losses the viewers' own, and an inconclusive member's advice was to blame nobody | They knew nothing of cohorts' incidents | They look those up, and match them by the sessions' tags. The advice and the reply name the wider fault as likely |
| A live room's newest second said "all in" while a relay's viewers were silent | No report was owed for the last 1.5 s | A session that is already behind owes them up to the present |
| "Froze just now" ended as a final "no episode", though he had frozen five minutes before | The page held only the exact span of its provisional verdict | It asks the text again if that verdict ends with no episode |
| A customer's link said something else than the agent's page | The link is judged afresh, and a final page never reloads | Making a link asks for the verdict again, and the page follows |

**Tests.** The last four of `web/console/test/figures.test.ts`, one of `stale.test.ts`, `TestAnEpisodeInsideAWorseOneGetsItsVerdictByItsCulprit` and `TestAnInconclusiveMembersAdviceAndReplyPointToTheCohort`.

**Cost.** Exact tickets have one more parameter. A room's pages make one more request, for the cohorts' incidents, and so does making a link.
