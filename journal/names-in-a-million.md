# Finding a name among a million

## The problem

A third of a storm's tickets are free text. Each visited all 123 lanes of a room of a million, judged every Anna and every Kowalska, and brought a thousand
namesakes to the gateway, only to be asked back. A ticket's whole budget is about 5 ms.

## Options

| | |
| --- | --- |
| the people index, which is on disk | Not built. It takes 1 to 14 ms on each shard, as it mixes all rooms |
| one index on the room's home | Not built. The home would have to store names, and know every stay's end |
| **one index on each shard, in memory** | chosen. It is made from the rosters, so erasure need only drop it |

## What each step gained

`go test ./internal/cluster/shard -run - -bench 'kNames$'` times whole tickets that are asked back, in one process on a busy machine. One in 40 has the commonest first name.

| ms | a full name that 1,000 bear | the commonest first name with a rare surname | that first name alone |
| --- | --- | --- | --- |
| a room of 8,000, for comparison | 0.12 | 0.10 | 1.4 |
| a million, each lane with its own index of distinct names | 11.5 | 10.0 | 2,680 |
| one index a shard, which lists only a few of a crowd | 0.45 | 6.9 | 18 |
| each posting has a small filter of the name's other parts | 0.74 | 0.52 | 6.2 |

The rise in the first column is within this machine's noise.

I had thought that holding each distinct name once would be enough. It is for the load generator, which has 1,152 names. With real proportions nearly all who share a first name
differ in their surname, and reading each such name took four waits for memory. The filter makes that a pass over one array.

The 2,680 ms were a surprise. The gateway had several loops that compared every person with every other, which now use sets.

## Why a crowd may be cut

Names that no typed word tells apart fit every phrase of the ticket alike. So if 21 of their bearers were there at the ticket's time, either none is the complainant or the ticket is ambiguous.
A shard judges presence a little more roughly than the gateway does. So those that it lists are marked, and the gateway never chooses a marked person.
Cutting by rank, as the older bound of 512 does, would be wrong here: a ticket from a rare name that mentions a common one would be refused.

## What is left

A name that fits nobody still goes through every lane for suggestions: 33 ms for a misspelt name and 128 ms for an unknown id, against 18 ms in a room of 8,000.
