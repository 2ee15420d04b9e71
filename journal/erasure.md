# Erasure, expiry, and downloads that were cut off

What this says of `erase again` is superseded by [numbered erasures](numbered-erasures.md).

## The `left_at` call

On 1.0.0, erasing a room and then making the documented `left_at` call brought the room back, with the name: that call is a whole registration, and the backend does not know of the erasure.
An erased name in a room that stays did not come back that way, but it went into the log again.

An erasure now leaves a hash and a time. The hard part is that an erased id may rightly be used again, even for the same past sessions, as the fault harness does.

| rule for an erased room | why not |
| --- | --- |
| refuse every session that had joined by then | a room could not be loaded again, and a backend's ordinary call would fail |
| store such sessions without their names | the room and its participant ids come back |
| **pass over a request that only closes such sessions, and strip the names of any that come with others** | chosen. Its cost is that a past room, loaded again with `left_at` in its first registration, gets tokens that are refused |

A renewal of a token, which has no `left_at`, still counts as new data. Nothing tells it from loading the room again.

I could not make a name stay on a node that had been away and was back. With 1.0.0 I tried three and five nodes, a kill and a pause, a short absence and one past `--dead-after`, and searched the files each time: all were clean within 20 s of the return.
Reading the code found two places that no erasure reached, and both are now cleared: the log entries of a copy that has been moved away, and the half-fetched directory of one.

## After a restore

The cluster that knows of the later erasures is usually gone by the time of a restore, so a list kept in it is of little use. The audit log already has each erasure, by id and not by name, and is meant to leave the machine.
So `erase again` reads audit logs. It takes the backup too, for its time: an erasure from before it must not be repeated, as the id may have been used again since.

At first a repeat was an ordinary erasure, so a second run erased an id that had been used again. Now it carries the first one's time.
The [later meeting](bugs/erase-again-late.md) in a restored room needed more.
A tombstone that is as late shows that a room's erasure has been repeated, but not that the id was used again before the first run, so the room's own age counts too.
For names a tombstone is not enough either: `erase person` finds rooms that the person has entered since, and a run may break off between lanes. So each lane blanks only the sessions that had joined by then.
The cost is a session that was registered before the erasure with a `joined_at` after it, whose name a repeat leaves.

## A registration that is overtaken

A proposal whose caller got 503 can still reach the log, after an erasure that began later. It carries its proposer's time, so Apply passes over one that is older than the tombstone.
Refusing it to the caller would fail good registrations from a node whose clock is behind. So the result has the erasure's time, and a proposer that still waits proposes again with that. One that has given up does not.
A further lane keeps the times of erased names too, for a registration that had passed the home. They are the home's times, as the eraser's own clock may be in doubt.

A further lane that did not exist yet, or no longer did, had nowhere to keep anything. I had believed that what a late registration put there was at least never served.
It was: a shard's people index confirms a hit by the lane's own roster, which knows nothing of the home. Such a lane now has a tombstone, which is read once, when the lane is made.
Making the lane at the erasure would have needed no new key, but an empty lane holds its room's watermark for an allowance.

## Room ids that stay in use

1.0.0 blanked old names at a lane's next registration, and kept everything else. A daily keynote gained eight lanes a day, every ticket asked them all, and the id was refused after 2 million sessions.

- Readers hide a name as soon as its session is past the retention. That needs no agreement between copies, so removing it can be lazy.
- Slots are not renumbered, because tokens and blocks hold them. A slot that has expired is left vacant.
- A home lane cannot see whether a further lane is empty, so a leader asks, and then tells the home to retire it. In between a session could be given that lane, so the home notes when each lane last got one.
- Only the oldest lanes retire, which keeps the room's record at one number. One session that stays for weeks in a further lane holds up those after it.

## Cut-off downloads

nginx speaks HTTP/1.0 upstream, where a body ends when the connection does. With a node killed in mid-stream, 1.0.0's `backup` exited 0 on 11 MB of 130, and curl exits 0 on any cut.

Spooling to a file for a `Content-Length` would protect every client, but a keynote's export is gigabytes and would pass the proxy's timeout. A last line of a new `type` would break 1.0.0's readers.
So the marks are fields on lines that exist anyway, and the server never stops at the end of a line, so that any JSON parser notices too.

Wrong guess: I first had `diagnose` refuse any file with a start and no end. But people filter exports, and 1.0.0 accepted that. A file that ends with a whole line now gets a warning.
