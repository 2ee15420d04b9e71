# A room, a delay or a town that a ticket gave in passing was misread

Its guards for the time, the day, the zone and the room are superseded by [weighing the readings](../weighing-readings.md).

**How it showed.** Of 100 fresh tickets (set 16, model-written), two of the 50 hard ones were misread: "I left all-hands and went over to the summit, where it froze"
was read in all-hands, and "I've been meaning to write for a few days" as of the latest day. Of 41 aimed at those kinds and at signatures, 27 were.

**Cause.** The time needed its clause's support, and the room did not. Lengths of days counted as harmless. Only listed towns and calling codes pointed to a zone.

**Fix.** A room outside the trouble's clause counts only if its own clause tells of being there. Otherwise the person's other rooms are looked up, and offered if there are any.
With no day, a length of days, a reminder or an unanswered message asks which day. A postcode, or a lone unknown word below the name, may be in any zone,
and so may an unlisted calling code. North American numbers count without +1, and by their area code. A mail address counts by its country. "Approved by - NAME" is a label.

**Tried.** A list of the words that set a room apart: 6 of 8 new wordings passed it. Asking about every +1 number: a desk's own neighbours were asked about.

**Test.** `TestNoTicketIsMisreadForWhatItSaysInPassing`.

**Left.** An unlisted town of several words, with no postcode, looks like a firm. [It is asked about now](ticket-margins.md).

**Cost.** A firm of one word below the name gets a question. A ticket with an untied room costs a search of the person's stays, and fails if that does.
The 2,502 older tickets have 154 needless questions where they had 155, as "at like 7:55 last night" now needs none.
