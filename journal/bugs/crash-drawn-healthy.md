# A host's crash was drawn as healthy

**Found by** an independent test of what agents and operators are told.

**How it showed.** A final verdict had 385 of 385 hit. The timeline, the moment and the customer's page had 5 to 7.

**Cause.** Some browsers book nothing while no packet comes, so their time is only quiet. An estimate excused all quiet time in which the sender made no report, as it might be a pause.

**Fix.** A lost sender who has fallen silent is read as a verdict reads them. If the track was on when they were last heard, its viewers' silence is a loss.

**Test.** `TestACrowdsPagesSayWhatItsPeoplesVerdictsSay`.

**Cost.** Such a moment takes one more round. A timeline has those reports already as a rule.
