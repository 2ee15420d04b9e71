# A person's page listed 21 of 40 episodes

**How it showed.** An experiment gave a viewer 40 outages in 50 minutes. The page listed 21, with no sign of more.

**Cause.** It showed one verdict an hour, and a verdict lists 20 episodes beside the worst.

**Fix.** When a verdict's list is full, the page asks for each half of the span, and so on down to a minute. `/person` would not do, as it lacks the blame and a sender's episodes. A verdict's own page now says when its list is full.

**Test.** "a person's page lists more episodes than one verdict holds, each once", in `web/console/test/pages.test.ts`. **Cost.** Two more tickets for each full list.

**On the way.** The test of a customer's link once timed out on a crowded machine, with no link made. The likely cause, which was not seen, is a 429 or 503, after which the page waits for the agent.
The tests now press "Try now" for those two, and fail with the reason for any other.
The new test once found no page at all. An address that was opened in the frame after the desk appeared was missed, as its listener came a frame late.
It now comes at once: "an address that is opened just as the desk appears is followed".
