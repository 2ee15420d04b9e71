# A background tab's minute was judged as one episode

**How it showed.** In 18 storms in which three viewers in ten put the tab in the background, 135 of those viewers' 5,604 final verdicts were wrong, and 88 blamed somebody innocent. [The storms were played with no cluster](first-answers-in-a-storm.md), and with no gathering of healthy reports.

**Cause.** Such a tab reports once a minute. Its loss was put in the middle of the report, and the witnesses were asked about the whole minute. A storm's minute often holds two or three faults.

| what happened | why |
| --- | --- |
| A sender's healthy relay was blamed for their uplink | The relay had failed its own viewers at another time of that minute |
| The viewer's link was blamed for their relay | Somebody on every relay has trouble in a minute, and the relay's bouts filled little of it |
| A fault outside the span was named | All of the report's loss got the time of whichever fault the witnesses began with |
| A lesser episode was named | The report with the worse one ends after what the span may read, and did not count as missing |
| A real loss got "no episode" | A light fault was split between two reports, or the witnesses put one fault after the span and the rest went with it |

**Options.** A guard on the verdict would have made all of these `inconclusive`, though the evidence is there: the others on the relay date every shared fault to the second. So the report is read as two accounts.
One has a report for each second, with as much of the loss as the neighbours' explains, and all the usual rules judge it. The other has the rest. It stays undated, the shared seconds are left out of its comparison, and it can convict only the viewer's own side.
The neighbours' counts come with the round that reads the senders, so there is no further round.

Three doubts remain. The rest may lie in the span and outweigh the episode. The last report may end as a fault begins. And the neighbours may have had a worse fault in the time that is not read.

**Gains.** These are all tickets of 8 storms from seed 13,180,001, which the rules were not tuned on.

| | tickets | right | wrong |
| --- | --- | --- | --- |
| online first answers, before | 9,168 | 8,490 | 25 |
| now | 9,168 | 8,655 | none |
| final verdicts, before | 17,531 | 16,409 | 48 |
| now | 17,531 | 16,651 | none |

In 12 storms from seed 13,160,001, the tabs' own wrong first answers fell from 37 to 1, and their wrong finals from 55 to 4. All five name a lesser episode.
The simulator's six groups, from seed 13,180,000, have the same figures in every kind as before.

**Cost.** 33 finals that were right are now `inconclusive`, against 275 that became right. Most had a worse fault beside them in the unread time, by less than the grader's factor of two.
A tab's ticket takes 7.2 ms of CPU in place of 6.6, as each dated fault is judged. Any other ticket takes 8.8 ms, and took 8.7, which is within the noise.

**Wrong guesses.** I took the counts to include the tab's own report throughout. They have only its last 12 s, so two neighbours dated only those. I also let the unread time of a crashed tab run on through its owner's next session.

## What is left

A report that ends over 20 s after the span cannot be read, since a final verdict would have to wait for it. A fault of the viewer's own in it is missed, and the sentence says what the verdict rests on.
With fewer than two neighbours on the relay, or in a long report of an app in the foreground, the minute is still judged as one.
