# A large room's list of the affected was an unmarked estimate

**Found by** an independent test at the product's limits.

**How it showed.** In a room of 30,000, the final `affected.csv` omitted 404 people whose verdicts named the incident, and gave 2 to 6 s to 412 who had no episode.

**Cause.** Over its budget, a lane read three of each class of sessions that looked alike, and copied one's losses to the rest. The list dropped the mark that said so.

**Fix.** A list [reads everybody, in pages](../exact-lists.md). An answer that is an estimate all the same has the list refused.

**Test.** `TestACrowdsPagesSayWhatItsPeoplesVerdictsSay` and `TestALargeRoomsListIsThatOfASmallRoom`.

**Cost.** A list of 60,000 takes 6 s of CPU, where it took 0.6 s.
