# A signature's assistant, a shared machine and a town in a firm's name were misread

Its guards for the time, the day, the zone and the room are superseded by [weighing the readings](../weighing-readings.md).

**How it showed.** An experiment put "Assistant: Tom Lee" below `-- `, and the ticket became Tom's. The other two were left over from [the margins](ticket-margins.md).

| kind | now |
| --- | --- |
| a name in a signature, after a label that is not the writer's, or after "to", "of" or "for" | it is not the writer's |
| a machine or a site that had the trouble, with "our" or a place before it | it may have a name of its own in the room, so the ticket is asked back unless the writer calls the trouble theirs |
| an unknown word in a firm's name below the writer's, or after "near", "outside", "visiting" or "out of", or before "firm" | it may be a town, and is asked about if the person was also in the room at another zone's time |

**Test.** `margins/elsewhere.jsonl`, model-written and model-labelled with the code in view.

**Left.** A town with no such word beside it, which [a gazetteer](town-in-passing.md) mends.

**Cost.** Those tickets have 155 needless questions, as before, and the margins' have 13 where they had 11. Real mail has more firms' names, and will pay more in meetings of over an hour.
