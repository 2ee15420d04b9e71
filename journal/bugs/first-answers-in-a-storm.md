# Wrong and undecided first answers in a storm

In [the real storm](../real-storm.md), 1.2 to 1.5% of the online tickets were `inconclusive` at first, and a few were wrong. Where clocks stepped, 0.45% were wrong.

**How they were traced.** A cluster keeps no record of what it had when it was asked. But a storm is a function of its seed and start, so it can be played with no cluster, and each ticket judged on what has been delivered by then.
A room of 1,100 is enough, and takes under a minute. A ticket from a room of 60,000 needs only its person and some sixty other seats. `TestFirstAnswersInAStorm` has a row for each cause.

| what happened | the cause | the fix |
| --- | --- | --- |
| A ticket in words got `worse-unreported` whenever another fault had just begun | Its span ends minutes from now. That future counted as missing reports, and a fault that was still on was taken to last through it | Missing time ends at the present, as far as the reports show that |
| That came back where clocks stepped | One viewer whose clock ran a minute ahead moved the present | A second counts only if a tenth of the relay's viewers have reported on it |
| A healthy relay was blamed for an uplink, on seed 202 | The viewer's own loss began the episode early. The sender's reports covered those first seconds, were clean, and were then held | An account clears a sender only if it reaches the time at which the witnesses were hit |
| A relay was blamed for a device, on the same seed | The device stalled just before, and nothing cut the two apart | Frames that come whole and are not played are [a phase](../two-faults-in-phases.md) of their own |
| A viewer's link, or a relay, was blamed for an uplink | The viewer had no time exchanges and their clock had stepped, so the witnesses were asked about another minute | Such a clock is held against `joined_at` and the count of its reports. If it strays, no verdict rests on its time |
| A background tab's link was blamed for its relay | Its report is a minute long. In a minute some on every relay have trouble, which passed for a provider | For a vague episode, those in step must outnumber those who had trouble at other times |

**Tried and dropped.**

- **Moving a stray clock's reports to where the count puts them.** A step ahead cannot be told from a sleep or a wait in a lobby, and a wrong move gives a wrong blame. Rejected on paper.
- **Never doubting which of two proven faults cost more, in a crowd.** That decided 8 of 5,600 tickets, and made one wrong.

**What is left.** A clock that stepped ahead by under 13 s passes for an app that was slow to start.
