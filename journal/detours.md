# A second way to every node

## The problem

A read can use any majority of a shard's copies, but a write must reach the leader. When only the link between a caller and the leader is broken, the leader's followers still hear it, so no election ends the fault.
[Reports, registrations, first finals and the monitor's reviews](bugs/one-route-to-the-leader.md) then failed for as long as the link was down.

## The options

| option | what it leaves |
| --- | --- |
| Followers forward proposals | The caller still cannot poll the leader, so it does not know who leads. Backups, erasure logs, sign-outs and the gateways' signal would each need a forward of their own. The follower has to check an edge's rights for the leader |
| Send everything through hubs | Small clusters and nodes have no hub, and a hub's own link can break |
| Move the leader | Two callers may each have lost a different node |
| A tunnel beneath the calls | Chosen. No caller changes, and the far node checks the caller's own key |

## The design

`internal/cluster/rpc/detour.go` chooses the way, and `tunnel.go` carries it. [The format](../docs/formats/peer.md#detours) has the times.
A dead node and a broken link look the same from one side, so the client does not guess. It changes ways only when the node has answered on another one.

Raft's messages at first stayed on the direct links, since Raft needs only a majority. That [stopped drains and rebuilds](bugs/broken-link-stops-rebuild.md), so they now take the same way.

## What it costs

- Nothing is sent while every node answers in time.
- While a node is dead or paused, each process that calls it searches for it now and then, at a cost of up to three TLS handshakes. The pause between searches grows from 1 s to 8 s.
- A call on a detour takes one more hop, and is encrypted twice on the first. The calls that were under way when the link broke are repeated, as after an election.
- A detour has one node in between. A caller that could reach a leader only through two others is cut off from that shard.

## What failed

At first a client searched again every second for as long as a node was lost, and also tried nodes that it could not reach either. In a test that cut five nodes into three and two behind a slow proxy, an export then failed in two runs of two.
The new connections had probably swamped that proxy. The test passed once the pauses grew, and nodes in doubt were left out.
