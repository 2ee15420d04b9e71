# What stood around a complaint changed its reading, and was passed over

Its guards for the time, the day, the zone and the room are superseded by [weighing the readings](../weighing-readings.md).

**How it showed.** 100 fresh tickets were written from the manual, without sight of the code (set 17, model-written and model-labelled).
The 70 ordinary ones had 7 needless questions and no misreading. Of the 30 hard ones 3 were misread: a `From` address in `.com.au`, a London phone number with no calling code,
and "I went over to the company meeting and that one froze". Of 142 more, aimed at those kinds with the code in view, 89 were.

The manual had listed an unlisted town of several words, a `From` domain and a national phone number as no sign of a zone. Each gave a final verdict on the wrong hour
for somebody who was in the room at both, which in a two-hour class is anybody one zone away. So did a sheet's column of countries.

**Cause.** Signs of a zone were sought only in the body of the one mail that gives the time. Everything below a sign-off was a signature, but for a few corrections of the day.
A second meeting counted only after "other" or "to the".

**Fix.**

| kind | now |
| --- | --- |
| where the writer is | `From`, the writer's other mails, a form's fields, national numbers, websites, countries with several zones and flags are signs (`whereabouts.go`, `phones.go`). Unknown words below the name are a town unless a word shows a job or a firm (`towns.go`). A domain no longer rules a town out |
| a sheet's places | each such cell goes to the cluster as an `X-Location` header. An older node ignores it |
| lines below the name | a short one with a word for a time, a day or somebody else is part of the ticket, but for office hours. A full name there that is in the roster is a rival |
| a second meeting | "the staff call", "a call", "the breakout" and "the latter" ask, if the person was in two rooms |
| hearsay | "there was a complaint" and a quoted trouble are not taken for the signer's |
| the day | "resending" keeps "yesterday" from counting from now. "Lesson 2", a date in a file's name and "not Monday" ask |

**Tried.** Any roster name below the signature as a rival: "Tom Lee Ltd" cost 58 questions in 1,500 composed tickets. Any noun for a meeting after "a": it asked about "it was a great class".
Stopping a sheet at a column of countries, as at a column of zones, was not built: the only way on would be to pass over it.

**Test.** `TestNoTicketIsMisreadForWhatStandsAroundItsComplaint`, with 72 near misses that must not ask, and `TestASheetsPlacesAreWeighedAgainstItsZone`.

**Left.** Six of the 238 aimed tickets are not in the tests. Two had a wrong label, as the person was not in the room at the other zone's time. Three are signed and speak of a machine or a site,
and are read as the signer's: "our reception PC froze". One shows its country only by "Pty Ltd". Like an unlisted town inside a firm's name, that is read in `tz`. These were [taken up later](ticket-machines-and-towns.md).

**Cost.** The 2,502 older tickets have 155 needless questions where they had 154, and set 17 still has 7. Few of them have long signatures, so real mail will pay more:
a job title in another language, a street or a national phone number asks in any meeting of over an hour, if nothing else locates the writer. A sheet's phone numbers and addresses now reach the cluster, which keeps no ticket's text.
