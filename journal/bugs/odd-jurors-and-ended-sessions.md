# One juror, or one ended session, misled a page

**Found by** an independent test of the pages, on scripted rooms of 30 to 3,000 people with a dozen faults each, an hour after [pages began to follow tickets](../one-reader.md).

| how it showed | cause | fix |
| --- | --- | --- |
| A drain of 4 s was listed as 26 s | An episode covered all its jurors' times, and one of them had trouble of their own around it | A lead four times as large dates it alone. In a large room, an end that is far from the audience's is cut back |
| A relay's fault was listed from the start of the encoder's fault before it | The audience's counts joined the two, and dated the episode | The counts date an end only if the juror's is near it |
| Then a relay's 8 s were listed as 2 | That lead's sender had been away for the rest | The leads of the other senders give the time back |
| A healthy relay was listed, with 94 sessions | The first people by id are the senders, whose tickets also judge their audiences. One of those was wrong | A blame needs a second juror if its juror sends, or if it is on a lesser finding or another time. It is dropped if two others do not give it |
| In long steps, a dead uplink hit nobody | The sender had reloaded, and the ended session's tracks were off for good | A second is paused only if no session has the track on |
| While a sender reloaded, a large room's moment had everybody hit | A session with no report in that second said nothing of its tracks | A session that ended in the 15 s before does |
| A node could crash on a concurrent write to a map | The lock around other rooms embedded their interface, so a method that was added later passed without it | It names each method |

**Tests.** `TestASessionThatHasEndedExcusesNothingOfTheNext` and `TestALargeRoomsEpisodeIsNotDatedByASenderWhoWasAway`. The first, second and fourth rows were checked only with the scenes of that independent test.

**What is left.** A wrong verdict that two jurors share is listed, as it is what those people are told. So is one in a lead of fewer than three.
