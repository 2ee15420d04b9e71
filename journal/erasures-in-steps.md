# Erasures in steps

## The problem

Four bugs had one cause: a long job had a short deadline, and each try started over. [A room of two million](bugs/large-room-not-erased.md) could not be erased, [a restore](bugs/restore-after-large-erasure.md) could not repeat one of 750,000, and [`erase repeat`](bugs/repeat-never-finishes.md) failed on 2,600 names or on 32 MiB of logs.

## Options

| option | why not, or why |
| --- | --- |
| longer deadlines | Any deadline is too short for some room, and a shard that is down would be slow to show |
| a job that outlives its request, and that the next request joins | An erasure must not go on once its caller has left, as it could take the next meeting. Behind a balancer each node would run its own, and a result that came between two requests would have to be kept for the right caller |
| **steps of bounded size, each of which stays done** | Chosen. Only this was built |

## What stays done

| step | bound | where its end is kept |
| --- | --- | --- |
| a lane is removed | 65,536 sessions at once, over all shards. A refusal is tried again in place, and cancels no other lane | the lane is gone |
| the room's sessions are listed for a restore | 50,000 tombstones | the key `L` at the room's home, from cluster version 8 |
| a repeat gives the shards some fingerprints, or makes one erasure | 440 kB, or one erasure | in the node's memory, for one run. A lost erasure is also listed again |
| the operator's logs are sent | about 4 MB, and 24 at most | by the command |

The key `L` also says from which time tombstones are unlisted. Before it, each repeat and each later erasure under one id wrote all the id's fingerprints to the audit logs again.

A try that runs out of time after a lasting step answers 503 with `unfinished`, and the command's two minutes begin again. Steps that every try repeats, such as reading the room, do not count, or a cluster that never gets further would be asked for ever.

## Wrong guesses

- The overload seemed to be the home's alone. The command tripled it, as it hedged each slow request to two more nodes. It now stays with one that has answered.
- Pages go by the hash of the participant, so each touches all 256 groups of fingerprints. Buried as they come, two million would rewrite 12 MB for each of 28 commands. A repeat therefore sorts them first.

## Figures

These are single runs of the original scripts, on eight cores that had other work. The changes were not measured one by one.

| scene | 5.0.0 | now |
| --- | --- | --- |
| erase a room of 2,000,000 | fails after 2 min | 82 s |
| restore after a room of 750,000 was erased | serves nothing after 2 min | 29 s |
| `erase repeat` of what 150 s of erasing had lost | fails after 130 s | succeeds |
| `erase repeat` with 400 rooms of 1,000 in the logs | refused | succeeds |

## What is left

Until the upgrade is complete, a room's sessions are still listed in one step. A node that restarts in mid-run does its recent repeats again.
