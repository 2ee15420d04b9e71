# A place where the writer's name would stand

Its guards for the time, the day, the zone and the room are superseded by [weighing the readings](../weighing-readings.md).

**How it showed.** "Tom Lee, room 7731 froze at 2:30pm yesterday. Ohio here." was read in the desk's zone with no question. An experiment found it.
So were "Thanks, Texas", "London speaking" and "Customer Tom Lee Tulsa".

**Cause.** `otherZone` dropped every sign whose word was taken for a name, whether or not it fitted anybody.

**Fix.** It drops only those that fit somebody in the room. The others raise a doubt and settle none. An unknown word before "here" counts as a town
once the complaint has been told. Ontario, the Midwest and a few more regions joined `countries.txt`.

A review of the change before it found three more misreadings:

| ticket | was read as | now |
| --- | --- | --- |
| `Dept:IT:support` | Italy's flag, which hid an unknown town | `:it:`, `:de:`, `:es:` and `:fr:` must stand apart, in lower case |
| `It froze yesterday. Starting time 20:05` | the time of the freeze | "starting" goes on from the trouble only within its sentence |
| `Okon, Friday, night-owls, 23:30` | on Friday | asked back |

**Test.** Tickets in `overlapping/desks/neighbours.jsonl`, from "Ohio here" on.

**Costs.** A writer who is not in the room and is named like a town may get a question. The last blind set still has 83 of its 100 ordinary tickets right.
An unknown word at the start, as in "Whitby here. Tom Lee froze", is still taken for a name: it has the shape of an agent's "Dave here".
`TestATownThatOpensATicketIsNotTakenForAnAgentsName` shows that, and is expected to fail.
