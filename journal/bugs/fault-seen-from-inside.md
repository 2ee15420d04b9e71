# A sender's fault vanished from a span that began inside it

**How it showed.** An experiment held timelines against incidents. In 6 of 21 faults of a starved screen or a dead microphone, a span within the fault had no episode, and a moment said 2 were hit where 233 were.
A sender who said `muted` while sending had tickets and an incident, and never an episode.

| cause | fix |
| --- | --- |
| A timeline read a sender's reports for 3 s beside its span. Only the time before tells these faults from a pause | It reads what a ticket reads |
| It believed a false `muted`, which tickets drop | It cleans the reports as they do |
| The search skipped all the seconds of a microphone that sent nothing, and found the fault only by its edges | Such seconds are searched |

**Test.** `TestASendersFaultShowsInASpanThatBeginsInsideIt`.

**Cost.** A timeline or a moment reads 74 s more of each sender's reports. It was not timed.

The experiment also saw an episode blame the host where a ticket was `inconclusive`. That had [another cause](baseline-inside-a-fault.md).
