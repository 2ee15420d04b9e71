# Settings, expiry and the first node

## Whose retention

Each tick carried its leader's `--retention`. A node added with the defaults to a cluster that kept 30 days took over half of the shards, and expired 23 days of them at once.

| option | verdict |
| --- | --- |
| Refuse to start a node whose flag differs | Every change would need all nodes stopped, and a default is a flag too |
| Keep the settings in the map, and let ticks carry them | A leader that restarts with an old map would tick the old, shorter retention |
| **Keep them in the map, and copy them into each shard's log with the map's version** | Chosen. An old map undoes nothing, and backups hold the settings |

Release 1.0.0 stored no retention, but its tide shows it: the time of the last tick less the time before which all has expired. The serving time shows the lateness in the same way.
So an upgraded or restored cluster keeps both even if the flags are dropped. Three nodes of 1.0.0 with `--retention 30d --lateness 3s`, upgraded with no flags, came out with those values.
New, upgraded and restored clusters take their first settings by one path, in the directory's leader, and nothing expires before that unless it did under 1.0.0.

## Clocks that jump together

Nodes distrust a clock that disagrees with the others. When all jump a year, they agree, and the next tick expired everything.

| option | verdict |
| --- | --- |
| Distrust a clock that was seen to jump, until a restart | A jump while the nodes are down is not seen, and a laptop that wakes would stop its demo |
| Let expiry catch up at twice real time | A wrong clock that is left for a day still takes a day of data |
| **Skip each long gap between ticks, as the lateness allowance does** | Chosen. Data is kept for its retention in running time, whatever the clocks say |

The first idea was to skip every gap over 1.5 s. Then each election would keep data longer, and the promise that an expired span is refused would have no bound. Gaps of up to two minutes count.
So a jump of up to two minutes still brings expiry forward by that much, and a longer outage puts it off by its length.

Not solved: the log's time never goes back, as final verdicts rest on that. After a jump forward is undone, reports are kept but count as late.

## The first node

A node with an empty directory and no `--peers` cannot tell its first start from a start after its disk was lost. It listened for 1.2 s for members that poll it, and founded a second cluster if they were paused.

| option | verdict |
| --- | --- |
| Listen for longer | Any wait can be outlasted |
| A `--found` flag | It stays on the command line, and is there again after the wipe |
| A command that founds once, as CockroachDB's `init` | Safe, but every single-node set-up that follows 1.0.0's manual would hang |
| A file outside the directory | It goes with the machine. On loopback the other members go with it too, so it is enough there |
| Refuse the first join until the founder's `--peers` names another node | Safe anywhere, for one restart in a cluster's life |

The last two were built: the file on loopback, and the refusal elsewhere or if the file cannot be written. A cluster that grew under 1.0.0 gets the file, and a warning with the flag to add.
