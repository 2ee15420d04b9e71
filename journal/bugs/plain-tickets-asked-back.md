# "I lost audio from the host at 20:41" was asked back

**Found by** an independent test of [the questions on what a reading assumes](../unused-words.md), which caused it.

**How it showed.** Somebody with no episode got 'The time may be that of something else than the trouble, because of "host"'. So did "no sound from the teacher" and "it froze and the call dropped". A greeting or a browser's name beside the time was asked about as a day.

**Cause.** Any noun after "from", "to" or "of" was taken for a second event, as in "ahead of the vote at 20:35".

**Fix.** Only the prepositions that set one event against another do that, and they are a closed class. A call that drops is the trouble itself. Greetings and the names of devices give no day.

**Test.** `TestAPlainComplaintWithNoEpisodeIsAnswered`.

**Cost.** None was seen. Of the labelled tickets, one fewer needs a question, and three fewer are misread, as "due to the" had been overlooked.

**What failed, or is left.** I first asked whether the word before the preposition tells of the trouble. That still asked back "I lost access to the class".
