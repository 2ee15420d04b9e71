# A restore records whether it is a trial

## The problem

Every restore inherited its backup's origin, and whatever had to choose between two clusters of one origin took the younger, or the first to answer. A trial is always the younger. So it drew in [emptied nodes](bugs/emptied-node-joins-the-trial.md) and [edges](bugs/restarted-edge-serves-the-trial.md), took the running cluster's tokens, and its [logs stood for that cluster's](bugs/trial-logs-pass-for-majority.md).

## Options

| option | why, or why not |
| --- | --- |
| `init --trial` | Whoever forgets it loses reports |
| `init --replace`, and a trial by default | Every runbook and script of today would restore a cluster that refuses its clients |
| the cluster's id in the keys file, or in a flag | A trial uses the same keys, and an emptied node must start with its usual command line |
| a trial that takes the old tokens once the old cluster is silent | That is during an outage, just when clients try every URL that they know |
| `init` looks whether the backup's cluster still runs | Chosen. The runbook's first step is to stop every old node, so the two cases already differ in just this |

## The design

A restore is a trial if most nodes of the backup's cluster, or of its replacement, answer. One survivor of a disaster does not make one. The nodes are found from the backup, from the audit logs, and from the maps of those that answer.

A trial begins a line of its own: it inherits no origin. That one decision keeps it from taking tokens, from stopping the running cluster, and from counting in a later restore. None of those has a rule for trials.

Edges and empty nodes choose their cluster by one function, `placement.Sightings.Choose`. It drops a cluster whose successor holds a member's address, and a trial that lacks one of the process's peers, or does not list the node. It prefers a cluster that lists the node, and then one that has all its peers. If two are left, the process waits and logs both.

## What it costs

- A trial cannot be given more nodes, or be promoted. An operator who restores first, and stops the old cluster afterwards, must restore again. `init` says so.
- An edge hears all its peers before it serves. A member that hangs delays its start by half a second, and another address by up to five.

## Where nothing can be seen

Silence was at first taken for a cluster that had stopped, and an edge whose peers were all a trial's for the trial's own. [Neither is guessed now](bugs/unreachable-rehearsal.md): such a restore [asks for `--as`](bugs/trial-of-the-upgrade.md#a-restore-that-cannot-tell-now-asks), as does one of a backup from before 4.0.0, and an edge needs `--serve-trial`. Forgetting either loses nothing, and gives a message that names it.
