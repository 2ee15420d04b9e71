# Tickets were read as about another person, day or room

Its guards for the time, the day, the zone and the room are superseded by [weighing the readings](../weighing-readings.md).

**How it showed.** A correction above a quoted mail was ignored. An aside set the day (`same as on Saturday`). A time past midnight was a day early. A desk's `[#7731]` was taken for the room. `Our CEO couldn't see` was read as the writer's trouble.

**Cause.** The reader chose the likeliest of two candidates, and dropped the other unless a known wording marked it.

**Fix.** A second candidate that fits the person's stays now gives a question.
- Every id that the ticket mentions is looked up once the likeliest has been read. If another room fits too, both are offered.
- Any day, room or word of regret in a newer mail puts the quoted one in doubt.
- A day that is compared with, that owns something other than the meeting, or whose clause is in the present tense, is in doubt.
- A time before 05:00 is tried on its day and in the night after.
- A day below the signature, alone or beside a word of regret, is a second day.
- A desk's numbers are taken out before the text is read.

Promoting only the ids that follow `sorry` or `wrong` was tried first. It missed 13 of 40 rewordings, with the other rules as they then were.

**Tests.** `TestNoTicketIsMisreadWhereStaysOverlap`. Of its 40 tickets that were written without sight of the reader, one was misread before this fix.

**Cost.** Up to ten more rooms are looked up for a long mail, and none for a short ticket. About 6% of the 2,502 older test tickets get a needless question, as before.
