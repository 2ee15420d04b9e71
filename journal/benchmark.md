# A load generator that can be believed

## The problem

The peak is 1.5 million connections, and a process may hold 20,000 files. The generator has to cost no more than the servers that it measures,
run on a dozen machines, and not flatter a cluster that falls behind.

## Choices

**One goroutine drives 17,000 connections.** A timing wheel wakes each participant, and sockets are read only when epoll says so.
The descriptors are taken out of Go's own poller, and `crypto/tls` is given a connection that answers EAGAIN. At 180,000 participants on 32 cores the generator
took 33 µs and 17 KB for each connection and second, and 18 µs at five reports a message. The aim was 20 µs. In a profile of one worker 60% was system calls, nearly half of
the whole being the `write` that on loopback also delivers the packet, and the simulation was 12%. So there is little left to take. The JSON mode, with a goroutine
and an HTTP client for each participant, took 250 µs a report even at five a request.

**A report that cannot be sent is not made.** The simulator is a pure function of the seed, so a participant's backlog is just its position in its stream.
Memory stays flat under any overload, the wait still counts from when the report was due, and backfilling five minutes needs no code of its own.

**The oracle makes the reports again.** Exporting the 150 s that one keynote verdict reads is 9 million lines of JSON, and would check the cluster against its own copy.
Regenerating them into `internal/query/offline` takes seconds, and also catches a report that was stored wrongly.

**Parts never talk.** Shares, room ids and due times follow from the seed and a start time. A part learns that the others have finished from the watermark.

## What went wrong

- The first export check found 243 of 593 reports changed. The cluster was right: a reused buffer turns an absent list into an empty one, and the export kept the difference.
- CPU was first divided by the acks in the measured time. Servers put acks off for 10 to 20 s, so in a short run they come in lumps: 10,885 a second were counted
  where 9,805 were offered. Dividing by what was offered would flatter a cluster with a backlog. Now it is the offered count only if everything was acknowledged as the rooms closed.
- The rooms first closed as the measured time ended. The rush of last reports and closing sockets raised the last slice's ack p99 from 93 ms to 737 ms. They now close 2 s later.
- 18,000 participants an edge is exactly its limit. With churn, 300 to 700 connections a run were turned away, so an edge now gets 17,000.

## Two false alarms of the digest check

After an overload of minutes, four verdicts of one room once differed from `diagnose`. I suspected late votes. It was the check of that hour, which judged a room alone while the cluster already read other rooms.
With no overload at all, `bench --wide --participants 8000 --seed 2` gives 21 differences in 175 digests just before 013abba, four or five to a room, and none in 193 at that commit.
An overload of one core, with acks up to 65 s late and an allowance of 20 s, gave none in 205.

The search found a second. A final verdict of the run was held against all the reports, also those that came late and revised it. With the clients stopped for 45 s and an allowance of 3 s, 7 of 24 final verdicts differed.
Skipping those would have left unchecked the verdicts most likely to be wrong. Now such a verdict must be `revised` and right today, and its final digest must be that of the reports and votes that were in time. In the same trial none of 24 differ.
Sessions that were registered late are still taken as present, as the export does not say when they came. That can raise a false alarm.
