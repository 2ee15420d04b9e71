# A room's late reports were counted again as other rooms'

**Found by** two independent tests that held answers against the clients' records.

**How it showed.** A cluster's only room had 4,416 late reports. Its verdict had a `late` of about 8,000, and said that thousands came "from other rooms". A past room that was loaded behind its relay's watermark could be `revised` with nothing late.

**Cause.** Surveys and totals include the ticket's own room, and all votes behind a relay's watermark were taken for other rooms' late evidence.

**Fix.** The own room's votes count as in time there. Its own watermark alone says what is late for its verdicts, as none was final before that had passed.

**Test.** `TestEveryQuickAnswerEqualsAColdOne`, in the scene of a chronic fault that is loaded afterwards.

**Cost.** One round to the room's shards, only if late votes change a control. A copy of release 5.0.0 cannot answer it, so the count can still be too high during the upgrade.
