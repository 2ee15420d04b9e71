# One shard goes back in time

## The problem

A vouch that gives data up takes some shards back, and leaves the others as they are. An independent test of what is kept found six bugs in that scene, among five nodes. All earlier tests had three nodes, where every shard goes back together.

This is everything that outlives a shard's lost entries and refers to them.

| what | who keeps it | what went wrong | now |
| --- | --- | --- | --- |
| further lanes and their sessions | the other shards. Only the home lists them | reports got 200 and were in no recording, and a renewal made a second session | the home reclaims them |
| the home's id, in its further lanes' names and tombstones | the other shards | a new room got the id of an erased one, and its lanes were refused | ids skip ahead |
| lane ids | tokens, and packs in the archive | a lost session looked erased, and a lost pack could pass for a new lane's | ids skip ahead, and a skipped one gets 401 |
| which shard is a room's home, after growth | the later homes | a room could be made twice | a held shard does not say that a room belongs elsewhere |
| sign-outs | every founding shard | a cookie worked again | the shard copies the others' |
| the pages of its votes, and an index of its log | the votes' owners | found by reading: pages kept lost votes, and between regions a read waited for an index that the log no longer had | it owes every owner a notice, which names the era |
| that a further lane's room was erased | the home | a repeat by hashes stopped at a later room of that id | the repeat goes on to its sweep |
| that the shard is withheld | each node's file | votes were served regardless, and a damaged file withheld nothing | the shard's log has it, and every reader passes one check |
| tombstones, the list of erasures, settings, and word to keep a home | other shards, logs and the map | nothing: each is repeated already | unchanged |

A backup's shards are cut at different moments too, but the freeze keeps rooms from gaining further lanes or being erased meanwhile, and a restore ends all sign-ins. So a restore needs only the skip of the ids.

## Options

| option | why not, or why |
| --- | --- |
| take every shard back to the same time | It loses acknowledged reports that sound shards have, and needs a log that has been cut |
| remove the lanes that no home lists | Simple, but it loses the same reports, and those that came since the vouch |
| have a further lane ask its home before it takes reports | A call between shards on the hottest path |
| give every lane an id from the clock, always | It needs no word of eras, but adds four bytes to each part of every entry, and cannot tell a lost session from an erased one |
| mend only after a vouch that is known to lose data | A false vouch loses data too, and nobody knows |
| **mend at the start of every era** | Chosen. The era is in each entry's term, so every copy begins it at the same entry, with no command to race against |

A home can also meet lanes of a later room than the one that it has. That proves that its own was erased in the lost entries, so it erases that and takes the later one. The repeat of the erasure then leaves the tombstone. Erasures wait until the home has heard all shards, or their sweep would take the later room's lanes for leftovers.

## While another shard is down

A true vouch must restore service even if another shard stays down. So a shard serves after one try, and goes on asking the shard that it missed. But it cannot tell a true vouch from a false one, and the missed shard may hold any lane of any room.

| option | why not, or why |
| --- | --- |
| serve everything, and give up the lanes that no longer fit | My first design. An independent test lost 10 lanes of sound shards with it, and had 24 sessions doubled |
| hold the shard until all are heard | Safe, but one shard that is down takes every vouched one with it |
| wait only if the shard of the room's next lane is unheard | A guess again: a lost panel lane or a growth moves the later lanes |
| **give out nothing that an unheard lane may have** | Chosen |

That comes to four rules, in shard/unheard.go.

- No lane is listed or disowned until every shard is heard. A room that is seen to lack sessions answers 503 meanwhile.
- A session that the home does not know waits, unless it is joining just now and after the vouch. One without `joined_at` may be a repeat, so it waits too.
- A newcomer goes only into the home lane, so no lane number is given out. A home that is made anew is then in no lane's name, and takes the lost home's id when its lanes turn up.
- A room is not passed to a home that was added after the lost entries began.

Reports, renewals of known sessions, tickets, and newcomers to small rooms go on. A lane is now disowned only if all shards are heard and its room has been erased or replaced.

## Lanes and disks of 5.0.0

A further lane of 5.0.0 has no date of its last registration, so the date of its last change stands in. That offers more lanes than are needed, and listing one again does no harm.
A disk from before the upgrade replays at version 7, where no era may begin or be noted. So the entry that raises it begins the era. If the era's number, which is a second, is under ten minutes old, it asks for all its lanes, as it cannot tell how far back it went. After an older vouch it asks [only for those that were in use then](bugs/vouch-long-before-the-upgrade.md).

## Wrong turns

I wrote that a vouch which is known to lose data could disown nothing, as it waits for every shard. It did wait, but listed lanes on each try, and guessed the places of those in between.
I put the 503 of a room that lacks lanes into the look-up of its home. Apply uses that too, and took the error for a failed disk. Only a run of real processes showed it.
I first had a shard that went back check each of its own further lanes against its home. The repeat's sweep does that already, once it no longer stops early.
A node with a damaged file was first to abstain for 30 s. If all files were damaged, the shard then served with nothing repeated. Such a node now takes any held shard for one that lost data.

## Cost

No report or ticket does more work, but for one atomic load in each read and one comparison for each entry. A further lane's head has two more times.
After any vouch a shard serves up to 0.1 s and one round of calls later, 1 s more if a copy's node hangs, and 5 s more if another shard is down. While that shard stays down, the registrations above wait for it, also after a true vouch. It sends nothing for lanes that had no registration in the minute before the lost entries or since.
The lanes that are made after a vouch or a restore have ids of six or seven bytes in place of one to three, in parts of about 96.

## What is left

Of several vouches before the upgrade to cluster version 8, only the last is mended, as a log keeps only that one's date.
A session that was registered ahead passes for a newcomer in the five minutes from its `joined_at`. If its lane is on a shard that is down, a repeat then gives it a second place in the home lane: `TestASessionThatWasRegisteredAheadKeepsItsPlaceThoughItIsRepeatedAsItJoins`.
If all founding shards go back together, as among three nodes, none remembers a sign-out that only the lost copies had.

If a false vouch revives an erased room and a later meeting joins it, the erased one is [sifted out](sifting-by-the-slot.md), which leaves some of its bytes.
