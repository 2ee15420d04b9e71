# A cohort had no incident beside two others, and its senders were not told

**Who found it.** An independent check of a cluster's answers under load, and an independent test of the pages.

**How it showed.** A provider failed all its 25 viewers between the faults of two others. It had no incident, or one that began 15 s early, which its members' verdicts then did not name.
Apart from that, 90 hosts whose provider lost what they sent had an incident, and no verdict with `cohort`.

**Cause.** The first round of the search proved all three cohorts, and convicted the surest. The next rounds leave its members out, and they had been the third cohort's spared witnesses. Its trial then fell short, and a long unproven run took the next slice's conviction. The first guess, that a host's three victims lengthened the run, was wrong.
An undecided verdict named a cohort only if the person had trouble in what they received.

**Fix.** A proven trial stands as long as next to none of its victims belong to the cohorts convicted since. Trouble in what a person sent counts for a cohort whose `cause` is `uplink`.

**Test.** `TestACohortIsFoundThoughItsWitnessesAreInTwoOthersThatFail`, `TestASenderIsToldOfACohortThatLostWhatItSent`.

**Cost.** Some verdicts and incidents differ under the new rules. It was not timed by itself.

**What is left.** If most rooms on every relay lose their host, the side stays `inconclusive`, and those hosts' viewers are not told of the cohort.
