# A degree or a weekday beside a name cost a question

**Found by** an independent test of tickets.

**How it showed.** "Sam Carter PhD" was asked back as perhaps somebody else, and "Thursday Sam" as nobody's name.

**Cause.** Any word with a capital after a full name could make it a firm's. Any weekday before a name could be a first name, as in Sunday Okafor.

**Fix.** Letters that end in a capital, or begin with two, are no name. Thursday and Saturday are read as days.

**Test.** `TestADegreeOrAWeekdayBesideANameCostsNoQuestion`.

**Cost.** None was measured.

**What is left.** "Sunday Tom, room 7731, 20:14" is still asked back, as that can be a name.
