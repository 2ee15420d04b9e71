# What an edge may do

Edges face the internet, and each held the whole keys file: the operator's key in the clear, and the cluster key.

| option | why not, or why |
| --- | --- |
| leave the operator's key out of the edges' file | It protects nothing. With the cluster key, whoever has an edge can call the nodes' backup and erase methods directly, or join as a node |
| a separate edge key that operators make and rotate | One more secret and one more rotation to get wrong |
| **derive an edge's key from the cluster key, and have nodes hold it to a list of methods and commands** | Nothing new to manage: `keys` writes the edges' file at every change |

The list allows, and does not forbid, so that a new method is closed until somebody opens it. `up` gives its edges the same file, so the tests meet a method that was forgotten.

A warning for an edge with the full file would have left the default unsafe. So an edge refuses it where others can reach the edge, which is an upgrade step.
On loopback it is accepted, as benchmarks run edges there.

What remains: an edge verifies session tokens and cookies by HMAC, so it can also make them. It has a backend's and an agent's rights, which it needs in order to serve their routes.
