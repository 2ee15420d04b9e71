# Four ways in which erased data returned

## The problem

Release 4.0.0 had four known ways to get erased data back, each with a test that was expected to fail. Each had been called unfixable, as two histories left the same bytes and needed different answers.

| way | the twin |
| --- | --- |
| [after a vouch](bugs/vouch-undoes-erasure.md), if the audit logs are pipes | a cluster that had made no erasure |
| [in the archive](bugs/vouch-leaves-erased-in-archive.md), for a room that only lost disks had | the pack of a peer that cuts its blocks differently |
| [by a registration that a proxy delays](bugs/paused-gateway-revives-erased.md) | a room that is loaded again |
| [by a `left_at` after a restore](bugs/restore-forgets-erased-sessions.md), in a room of over 1,000 | a new session that is registered as it ends |

In each, the cluster had guessed, and in favour of serving. Twins can only be parted by one more fact, which somebody declares or some store keeps.

## One ledger, or four fixes

The proposal was one grow-only ledger of erasures, in place of the tombstones, shard 0's list and the audit logs. I did not build it, for these reasons.

- **It has nowhere to live.** An erasure must succeed with one node of three down, and the other two then lose their disks. A ledger on the nodes' disks is gone with them, and the archive is optional. The only place that is documented to outlive the disks is the audit log, which already is a grow-only ledger on a majority.
- **It closes none of the other three.** Those need the same additions with it as without: a way to find the lane, a way to say "load again", and a list of every session.
- **Tombstones would stay.** A registration is screened in its shard's log, which must give the same result on every copy. It cannot read a ledger elsewhere.

What the proposal had right is that the record must be read after every vouch as after every restore, before anything is served. That is built. The price of keeping three places is that no code went but `afterVouch`.

## After a vouch

Before a vouch gives data up, its node tells the others, and all withhold those shards from agents, backups and registrations. Each repeats the list and its own log. The shards open once the list is known to be whole, or a majority has repeated logs that reach back to before the vouch. Otherwise `status` asks for `erase repeat`, with the logs or with the word that they are lost.

| option | why not, or why |
| --- | --- |
| an erasure needs every copy | One dead node would stop all erasures |
| the vouch refuses until it is given the logs | It breaks the documented command, and keeps reports out while somebody looks for logs |
| a flag in the map, as a restore has | The directory is often down too, and a shard can be back first |
| gateways refuse | An edge that was cut off would serve before it had heard |
| **the nodes that have the copies refuse** | Chosen. The erasure's own questions say what they are, and pass |

At first I let registrations through, as reports are. But a later meeting under an erased id then shares its lanes with the erased one, which can only lose its names. That had been a matter of seconds, and could now last until the operator came. So registrations wait too.

A node holds the shards of all its vouches until the last is settled. Otherwise a second vouch would be settled by a list that the first had cut short, or by the marks that an emptied node has written since.

An independent test found two faults in the first version. A vouch that was refused still opened the duty, so a cluster that then healed by itself asked for logs. Now a vouch that covers a loss opens the duty, and its node settles it if the copies go on in an era from before the vouch. If another node's vouch has begun an era meanwhile, it asks even though nothing may be lost. For that reason a plain vouch that is refused for a loss opens none, and [is not kept](bugs/refused-vouch-kept.md). And after a false vouch, the absent node came back with the erasure in its log, and never repeated it. A node now holds its log against the list at each start, and whenever it sets a copy aside. That costs one reading of its audit files for each start.

The cost falls on clusters that log to standard output, which is the default. After a vouch that gives up shard 0's data, those shards answer no ticket and take no new session until one more command. A truthful vouch withholds nothing.

## The archive

The proposal was the room's hash in a pack's index. That is a new format, leaves all earlier packs as they are, and makes each erasure search the indexes of all packs. But the reports of lost commits are never read again, so they need no name: they are overwritten at once.

A pack that is ahead of the log goes whole. For one that the log has passed, the earlier entry saw no way to tell it from a peer's. There is one, as copies cut differently but hold the same reports. A block of a true peer overlaps in time with some block of that lane here. One that does not is of another history, also if the lane's id has been given out again.

A copy that the vouch left out sees the new packs just so, and would destroy them. So a copy judges only after it has read the log's commit index from its group, and waits otherwise.

The seeded model of the archive then stalled in all six seeds. Its copies skipped blocks of one lane at random, and so held different reports, and none could reach its group. Now each copy's own cuts cover the same time, and the copies do judge, so a wrong judgement fails the model.

A lost lane escapes only if the log has passed its pack, its id was given out again, and the new lane has reports in the time of every lost block.

## A delayed registration

The old rule had three branches. A session from before the erasure was void with a `left_at`, nameless without one if it had not ended, and whole if it had. The new rule has one: it is void, unless the request names the erasure.

| option | why not, or why |
| --- | --- |
| void only the sessions that the erasure never met | It passes the test and keeps the old way to load. But the usual delayed request is the twin of a retry that succeeded, so the erasure did meet it |
| store a session only once its token is used | Nobody uses a delayed request's token, so nothing would break. But the name must wait somewhere, on a disk or in a new token |
| 409 for such a session | A backend's ordinary renewal would fail, and take the new sessions of its request along |
| `"reload": true` | A reload can be delayed past a second erasure too |
| `"reload"` with the caller's time | The erasure is dated by another clock |
| **`"reload"` with the `erased_at` of an earlier answer** | Chosen. No clock is compared, and only a caller who has heard the answer can give it |

This breaks programs that load a past meeting under an erased id. Six of our own tests and the fault harness did. They get tokens that are refused, and need the second request. A meeting that is erased while it runs is no longer recorded from its next renewal on. The rule changes what a log entry does, so it begins with cluster version 7.

## A large room after a restore

The logs summed up a room of over 1,000, as a session takes about 60 bytes there. A fingerprint of 6 bytes takes 8, and one that was registered ahead has two. With a million in the room, one new session in 300 million passes for an erased one.

Voiding every doubtful `left_at` would have taken five lines, and lost the twin's registration. A Bloom filter would be half the size, but cannot be cut into lines or merged, and errs far more often.

A restore takes 16 MiB, so past two million fingerprints the old sum stands in. It also does for what 4.0.0 logged, [until the upgrade](#large-rooms-that-400-erased).

These figures are for three nodes and one room of 500,000 sessions, all registered ahead. Each is from one run on a machine of 32 cores at a load of about 100, so the times say little. After the restore, 5,000 erased sessions and 5,000 new ones were given a `left_at`.

| | 4.0.0 | now |
| --- | --- | --- |
| the erasure | 52 s | 38 s |
| one node's audit log | 9 kB | 8.6 MB |
| its longest line | 372 bytes | 5,987 bytes |
| `init --restore` | 1.0 s | 9.6 s |
| erased sessions stored again | 5,000 | 0 |
| new sessions stored | 5,000 | 5,000 |

A node writes those 8.6 MB again at each start, as it does the whole list. With all three nodes on three busy cores, the same erasure got "taking in more than it can save" for its whole two minutes, before it had listed anything. I did not try 4.0.0 there.

## The upgrade

Three processes of 4.0.0 were replaced one by one, and at each step a room was erased and registered again at every node. Until the cluster reached version 7, all three stored it again, as 4.0.0 does. From then on none did, and a reload worked at each. After a crash of all three, every room was as before. A restore of a backup by 4.0.0 then took the logs of both releases.

## Large rooms that 4.0.0 erased

An upgraded cluster still has the tombstone of each such session, and its key begins with the hash that the list has for the room. So once the cluster is at version 7, the leader of the list's shard asks every shard for those that existed by the erasure's time. It lists the erasure again with their fingerprints, and a restore joins the entries by that time. This also covers rooms that were erased during the upgrade.

| option | why not, or why |
| --- | --- |
| rewrite the list's entry | Logs that have its number would never take it again |
| every node does it | Each log would get the fingerprints once for each node |
| skip an erasure that has any fingerprints | A crash between two commands would leave the rest out for good |
| **the leader lists what is lacking** | Chosen. It needs no state, and costs one search of those tombstones when a process first leads |

The sum stays in the list beside the fingerprints, as nothing shows that those are whole. A new session that may be one of the erased is therefore still stored without its name.
`TestAnUpgradedClusterLogsTheSessionsOfALargeRoomThatRelease4Erased` holds both histories.

## What no bytes can tell

Two cases still break P39, and each has a test that is expected to fail. In each, a second history leaves the same bytes and needs the opposite answer.

| case | its twin | what keeping P39 would cost the twin |
| --- | --- | --- |
| Release 4.0.0 erased a room of over 1,000, the cluster was lost before its upgrade, the backup lacks the room, and the backend sends the `left_at` of a session that was registered ahead | The session is new, and is registered as it ends. That release logged one entry for the room, with its latest `joined_at`, and one session more or less does not change it | Its registration, which was acknowledged, and its reports |
| A disk is rolled back with its audit file, and is vouched for while the other node that made an erasure is away | The snapshot is current, and nothing was erased | P35: a true vouch must restore service while that node is away |

In the first, the session is stored and its name is not, which `TestALargeRoomsErasureThatRelease4LoggedKeepsTheNameOutAndLosesNoNewSession` holds for both histories.
