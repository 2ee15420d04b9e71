# Random meetings whose pages contradicted their verdicts

**Who found them.** `TestEveryPageSaysWhatEverybodysVerdictSays`. It plays random webinars, panels and galleries with mutes, reconnections and two faults at once. It then holds the timeline at three zooms, the episodes, the summary and `affected.csv` against everybody's verdict. `-meeting-seeds` plays more.

| how it showed | cause | fix | seed |
| --- | --- | --- | --- |
| A slow encoder beside a relay's fault had no episode and no incident | A slide show was dropped if its sender was seen to be lost on any relay | It is put to the relay on which the least else was lost | 1 |
| The slow seconds before an uplink's outage were everybody's own | They were dropped with the rest of that slide show | The seconds that lead up to a loss are kept | 3 |
| A fault of a second or two next to a mute was everybody's own | An audience is excused for a second longer than one viewer is | That second counts if three quarters lost the speech in it | 68, 119 |
| A gallery's timeline had nobody hit while somebody reconnected | An estimate counts tracks, and such a session lists none | Where 2% of the reports lack the most watched track, a toll finds the reconnections | 120 |
| The lesser of two faults was `inconclusive` in the list, and not in its viewers' verdicts | A juror's ticket was on their worst episode, and so said nothing of this one | It is on their worst of that sender | the console's test of an episode inside another |
| A summary, or the list, lacked a fault of a few seconds beside a mute | Only a viewer's ticket let lost speech outweigh a mute's margin | A sender's report with heavy loss ends the margin for every reader. A second that was spoken throughout can be an episode, and a summary counts all of a sender's episode | 55, 97, 324 |
| An estimated timeline in long steps, or the list, took a fault after a mute for the wait for a key frame | Each reader widened the mute again, over the time in which the sender reported trouble | None does | 176, 229 |
| A summary lacked speech that was lost for two seconds after a mute | Half a report was trimmed off each end of a run, also where the mute had already cut it | Open. Leaving that end untrimmed gave a call that began during a fault half a second of loss of its own, so it was undone | 637 |
| A gallery's list blamed a sender's healthy relay for two seconds after their mute, while another relay failed | The probe took nearly all of that time for idle. The rest showed who was hit, and was too short to clear anybody | Such an episode goes to the jury | 1056, 1464 |

**Cost.** Such an estimated timeline takes one more round, which goes through the sessions of those steps. It is bounded at 20 million reports, and the worst steps come first. The rows of the relays, and a moment's list of people, do not have those reconnections.

Seeds up to 1,000 also showed that [cameras which were off counted as lost](cameras-off-count-as-lost.md), and that [a juror could hide a slow encoder](juror-hides-slow-encoder.md). With the last two rows, those made 30 seeds fail.

**The last eight seeds.** After those fixes, eight of the first 1,600 still failed.

- In 73 and 1471, a sender's uplink and a relay failed together, and the list named what the verdicts did not.
- In 487, 1497 and 1562, one sender's own verdict named their uplink, and the list was `inconclusive`.
- In 461 and 893, all that a mute left of a fault was one report, which the windows could not tell from a hiccup.
- In 1355, the list and the sender's own verdict blamed the sender's healthy relay.

Eleven scripted scenes then showed more of the same kind. Each fix so far had taught one page to guess what the verdicts' reader would say, so [the design was changed](../one-reader.md), and the pages now ask that reader.
That mended all but 1355, which was a wrong verdict and was mended in the rules. They are in `TestPagesAgreeWithVerdictsOnTheHardestRandomMeetings`.
