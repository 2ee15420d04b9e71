# A backlog never got through a slow line

**How it showed.** An experiment put the Go client behind a proxy that passes no WebSocket, cut its line for 90 s, and gave it back at 64 kbit/s. 9 of 221 reports were saved.
With a round trip of 1.5 s, no report had a time exchange.

| cause | fix |
| --- | --- |
| A post took up to 256 KiB, or 48 KiB in the browser, and had 10 s. After a timeout the same or a larger one was sent | Both clients begin with 4 KiB. Each next one aims at 6.7 s, and is at most twice as large |
| The Go client kept one open question for the time, and replaced it each second | It keeps 16, as the browser client does |
| When posting, it asked only while no report was ready, which on such a line is never | A question that is due goes before the reports |

**Failed try.** Doubling only after a post of under 2.5 s. A second experiment showed that a client with a longer round trip then stayed at 4 KiB, and fell behind for good.

**Tests.** `TestPostsGrowOnALongLineAndSettleOnANarrowOne`, `TestABacklogGetsThroughALineThatCarriesOnlySmallPosts`, `TestAnAnswerThatOutlastsTheNextQuestionCounts` and `web/client/test/slow_line.test.ts`.

**Cost.** A large backlog takes up to six more posts.
