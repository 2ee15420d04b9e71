# Tombstones that name sessions

## The problem

Erased names came back in three releases running, and each fix closed one path. A tombstone was little more than a time, so whatever did not show its age counted as new data. The patches for that lived in a lane's head, which is written at every seal. They therefore had limits: 32 sessions of a name, and one hour ahead.

## The design

There is one rule: a session that existed by the time of an erasure is subject to it. Every session that an erasure meets gets a key of its own at the room's home, which says since when it has existed. Erased names are keys too, so they outlast their lane, and an erasure need not keep the lane alive.

A further lane is hidden first, and names its sessions. The home stores them, and only then does the lane go. An erasure that breaks off thus forgets none.

The cap, the hour and the hashes in the head are no longer written. `tombstone/older.go` reads what earlier versions stored, as their hashes cannot be turned into the new keys, and replays their logs to the same tokens.

| option | why not |
| --- | --- |
| raise the cap and the hour | The next backend passes those too |
| keep an erased room's directory of further lanes as its tombstone | It costs the erasure nothing. But it has no participant and no time, and names and home lanes would need a second mechanism |
| void every session of an erased room that is sent again | A token's renewal and a past room that is loaded again are the same bytes. The manual allows the latter, and the fault harness does it. A name that was itself erased stays out of both |

## The model

`TestNothingFromBeforeAnErasureIsReadableAfterIt` drives real shards through erasures, repeats, delayed commands, clocks that differ, reused ids, growth, expiry and restores. It gives the commands in the router's order, and tests in `internal/server/node` cover the router itself. CI runs 24 seeds. Each old mistake was put back in turn:

| mistake | seeds that fail |
| --- | --- |
| at most 32 sessions | 3 |
| a room's erasure keeps no sessions | 18 |
| at most one hour ahead | 17 |
| void only while the room is absent | 22 |
| an added shard does not wait | 18 |
| no tombstone by hashes | 4 |
| a registration is ordered by its clock | 15 |
| an erasure counts as a use | 19 |

Its seed 359 found that a slow clock could date a person's erasure before a session that a restore had lost. That erasure is now dated no earlier than any shard's time.

## What was added

A tombstone also says whether its session had ended, which [tells a renewal from a past room](bugs/renewal-reloads-erased-room.md). The audit logs carry tombstones [across a restore](bugs/restore-forgets-erased-sessions.md).

## The cost

An erased session costs a key of 26 bytes and a value of 19 on the home shard, for the retention and 26 hours. One that was registered ahead costs two. A further lane takes three commands to erase, where it took one. A registration reads up to three more keys, and for 2.5 s after an erasure that concerns it, it takes a second round trip.
