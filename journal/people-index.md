# An index of people

## The problem

A ticket had to name its room, and so did an erasure. Customers seldom know the room's id. The target was 200 ms among 20 million sessions, with erasure reaching the index.

## Options

| | writes | a search | erasure |
| --- | --- | --- | --- |
| by person: a key on the shard that the id or the name hashes to, sent by each leader from a cursor | cross shards, at least once, some seconds behind | one shard | must wait for every cursor, and then delete on other shards |
| a Bloom filter for each lane | local | reads every lane's filter in the span | rewrite the filter |
| **by shard: each shard's own inverted index** | local, in the registration's command | all shards, side by side | local, in the erasure's command |

Only the third was built. The first two were set aside on paper.

The design review proposed the first. Its search is the cheapest, but searches come from people, a few a second, and registrations a thousand a second.
It also has a window in which a registered person is not found, or an erased name is, and the promise is never to answer from part of the data.

Filters are small and simple. But 30 days at the peak are some 45 million lanes, so "has this happened before?" would read them all: about 10 CPU-seconds at 200 ns a key.

## What the choice costs

- Any shard that is out of reach stops all searches. Tickets that name their room do not depend on it.
- 100 nodes get a call for each shard. That is some hundred small calls for a search, which was not measured.
- Registration, sealing included, takes 7.9 µs a session in `BenchmarkStays`, and a session's keys 79 bytes with its roster.

One shard of twelve, with 1.67 million sessions: 0.2 ms by id, 1.1 ms for a usual full name, 14 ms for the commonest first name alone.

## Details that took a second try

- The first sketch had one posting for each term and lane, to save space in keynotes. But every lane of 8,192 has both an Anna and a Kowalska, so each
  search would have loaded all keynotes' rosters. Postings are by slot, and a full name is the intersection of two lists.
- With the term first in the key, expiry has to scan the whole index. With the day first it is a prefix. A search pays one seek for each day.
- A day has 20 million postings on a shard at the peak, too many for one checkpoint. Removing "the first 20,000" each time would walk over all earlier tombstones,
  so a cursor goes through the day by the hash's first byte.
- Postings are hints that the roster confirms. So the code that expires sessions need not know about the index, and a stale posting cannot show an erased name.
