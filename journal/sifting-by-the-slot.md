# Sifting an erased meeting by the slot

## The problem

A false vouch can undo an erasure, and nobody knows until the absent node returns. A later meeting may have joined the room's lanes by then. History and the archive erase by the lane, so the repeat [took only the names](bugs/newcomer-keeps-erased-room.md).

## Options

| option | why not, or why |
| --- | --- |
| have newcomers to older rooms wait | Only while a shard is unheard is there anything to wait for, and a true vouch must let them in |
| give each room's first newcomer after a vouch a new lane | It costs every live room a lane after true vouches too. And no lane number can be given out while a shard is unheard |
| move the later meeting's reports to a new id in history | 3.0.0 [did that](bugs/erase-again-shared-lane.md), in about 950 lines, with a pause, a limit of size and rules for thin backups |
| drop the blocks before a time | A pack can take blocks of both meetings between the check and the command |
| **leave the erased slots vacant** | Chosen. Expiry does the same, so exports, searches and tokens already know such slots |

A lane then stops listing the blocks that were stored before the command and end before the later meeting's first report. Both bounds are needed, as a past meeting can be loaded afterwards. If the later meeting has no report in the lane, which holds for most lanes of a large room, the lane takes a new id in history and the old one is dropped. Votes, incidents, notes, the index of people and the room's directory are treated as in a whole erasure, up to that time.

The test holds a sifted room's recording, verdicts and timelines to those of a room that was erased in time, in five layouts, and again after a restart.

## A wrong turn

I first sifted for every repeat. Releases before 4.0.0 spared a session that was registered ahead, so that took the later meeting out of a backup of 3.1.0. Only an erasure that has named its sessions is sifted now.

## What is left

In a lane with reports of both meetings, the erased one's rows stay on disk and in the archive until they expire or the room is erased. They have no session, but they name tracks and their senders' ids.
If one block has both meetings, or the erased rows were not yet sealed, its windows still count them on the room's pages: `TestAMeetingThatIsSiftedOutOfABlockWithALaterOneIsCountedNowhere`. So does the lane's count of late reports.
