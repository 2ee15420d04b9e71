# The report stream, and the batches behind it

[The format](../docs/formats/wire.md) has the rules. This is why.

## Acks count items

The obvious ack is "all up to `seq` n are saved". But a client may send out of order, twice, or with dropped ranges, and a new connection starts in the middle,
so the edge would need the session's ledger, which lives on the shard. Counting the items of one channel needs one integer on each side.
The count means something only if items settle in order, so a shard's queue has one entry in flight.

That one choice removed three other problems. A layout can be sent once, as the next entry waits for the one that holds it. A failure ends
the stream, so nothing passes a refused item. And a slow shard gets larger entries by itself. The price is a ceiling of 512 KiB a commit, for one shard from one process.

## A refusal ends the channel, not the connection

Closing the socket is the simplest way to shed load, and the worst: a TLS connection costs the server about 600 µs, as much as 60 reports, so overload
would feed itself. Refusing single messages would need selective acks. Instead the channel ends, and Hello starts it again on the same socket.
The edge holds a refusal back until the items before it have settled, so that the client does not resend what was saved.

## A shard in trouble costs no connection

At first a shard out of reach sent its clients to another front, since the fault might be this front's. With 6 million connections, two or three nodes fell behind, and
13 million handshakes followed in 90 s. They drowned the clients of the healthy shards, and no other front could do better.

Never moving anyone would strand the clients of a front that has lost its way to one leader. Moving all when most shards fail would bring the storm back in a general overload,
where entries time out everywhere. So all move only when most nodes do not answer the front's small presence signals. Otherwise 20 a second do, and the rest try again on the same socket, with the lateness allowance paused.

| 13,400 clients of one edge; two nodes of six paused for 30 s; one run each | before | after (`f6c4168`) |
| --- | --- | --- |
| shards that lost their majority, which differ by chance | 14 | 8 |
| dials, of which some 14,000 are first ones | 36,330 | 14,647 |
| the edge's cores in the worst 5 s, against 0.12 before the fault | 0.70 | 0.15 |

No report was lost in either. A client still sends again the items of an entry that timed out, though the shard may have saved it. It is not measured at 6 million.

## Pace

The edge alone, 15,000 connections, µs a report ([method](edge-event-loop.md#method)):

| | a goroutine a connection | event loop, before [its second pass](edge-event-loop.md#the-second-pass) |
| --- | --- | --- |
| a report a message | 31 | 9.4 |
| five a message | 18 | 4.2 |

With trouble sent at once, the standard mix still averages 4.88 reports a message. But healthy witnesses come up to 4 s later, and so does every final verdict.
Tickets matter more than cores, so the default is 1. An operator can choose 5, and an edge that has refused for overload asks for 5 for a minute.

## How long entries linger

No person waits for a socket's ack. Three nodes, two edges, 12 shards and 30,000 participants; one run each, on a very busy machine, so only the differences mean much:

| linger | 10 ms | 100 ms | 400 ms | 1 s |
| --- | --- | --- | --- | --- |
| all server CPU, µs a report | 68.9 | 55.6 | 52.7 | 52.2 |

So an entry costs the cluster some 200 µs. My first guess, a few ms of linger, would have made entries the largest cost of a hundred edges on 48 shards.
A process now aims at 64 entries a second over all shards, lingering 250 ms to 1 s. A backlog goes at once, from a budget of 2,000 entries a second, and so does [a JSON post that holds its client up](json-posts.md).

## Who is refused

Passing a leader's refusal on to every report in the entry would punish a small room for sharing a shard with a keynote. So the queue keeps
the entry and offers it again, and refuses at its own door. A fixed quota for each lane either wastes the queue or fails when several lanes are heavy.
The rule is the one that shared-memory switches use: a lane may hold as much as is still free. It needs one counter a lane and no tuning.
