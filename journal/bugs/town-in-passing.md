# A town named in passing was no sign of a zone

Its guards for the time, the day, the zone and the room are superseded by [weighing the readings](../weighing-readings.md).

**How it showed.** "Froze yesterday at 10:15am. Tulsa had a storm that day" was read in the desk's zone, though the writer was also in the room at 10:15 in Tulsa. A review of [the towns in signatures](ticket-machines-and-towns.md) found it.

**Cause.** The reader knew some 700 places. Any other word counted as a town only where an address or a word such as "near" marked it.

**Fix.** `gazetteer.txt` has the towns of 15,000 people or more, from GeoNames. Such a name raises a question if the person was also in the room at that town's time. It never settles a zone, as many towns are also names.

**Failed try.** Asking about every unknown word with a capital gave 290 needless questions in the 2,502 older tickets, where the test allows 156.

**Test.** `TestATownInPassingIsAskedAbout`, model-written and model-labelled with the code in view.

**Cost.** 260 KB in the binary. No set of tickets has more needless questions. A village in passing is still no sign.
