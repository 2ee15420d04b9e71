# A trouble "since 20:40" was set aside for another time

**Found by** an independent test of [the fix that caused it](ticket-since-misread.md).

**How it showed.** "Nothing works since 20:40. Room 5605, meeting at 20:10" got the verdict on an episode at 20:10.

**Cause.** A time after "since" was set aside unless a known word told of a trouble, and such a time contested nothing.

**Fix.** It counts among the unused times, so an episode from then on has the ticket asked back. A second independent test showed that the first fix looked only at five minutes, and took "it doesn't work well since" to say that all was well.

**Test.** `TestATroubleSinceSomeTimeInUnknownWordsIsNotSetAside`.

**Cost.** One more verdict for such a ticket.
