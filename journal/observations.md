# Answering the complaint that was made

## The problem

Customers write "it froze" for many things. Thirteen such complaints were played on Chromium and mediasoup, and release 4.0.0 gave each a final, green "No fault found".
The host had been gone for 30 s, the round trip was 1.4 s, or the speaker was muted. The finding was right, since none of those is an episode. The reply was wrong.

## Where it goes

| option | why not, or why |
| --- | --- |
| new sides or rules | Every digest would change, and `left_reason` would revise final verdicts. The rules may not read it |
| a pass of its own over the lanes | It would decode the person's reports a second time, which is the largest part of a calm ticket, and take a round |
| a pass after the rules, on the answers that they got | Chosen. The query service keeps the person's accounts and the audience's grid as they go by, and a lane lists the few registrations that have a remark or no report |

An observation starts from the person's own reports, and asks the room only to confirm. A healthy viewer's ticket still takes one round, and a healthy host's two.

## Nobody untroubled may have one

Muted microphones and absent tracks are the normal state of a meeting, so there are two thresholds. With no complaint, only a presenter on a small stage counts, and only if the microphone was off in all that is read. A complaint lowers that to 5 s, for anybody.

| measure | result |
| --- | --- |
| the simulator, six rooms of each kind, tickets whose true side is `none`, without those who reload | 2 of 3,356 have one. In both, the only sender had really left for 45 s |
| the same on two rooms of each kind, at first | 4 of 1,098: two reloads, and two clients that claim a mute while they send |
| up to 150 people of each recorded case, with the side `none`, at first | 7 of 655: three rejoins, three whose host had left, and a speaker who sent nothing at all |
| the same now | 6 of 655: the rejoins and the absent host, which did happen |

A mute is no longer believed of a session that sends a live picture while it claims one, and a speaker who has no camera on either is not expected to be heard.

## Cost

| measure | result |
| --- | --- |
| the nodes' profiles in `bench --storm --keynote 3000 --tickets 1200`, 4,689 calls | 0.08 s of the 14.3 s in which tickets were judged, or 17 µs a call. All grids at the lanes, the rules' included, took 0.53 s |
| the grid for `meanwhile`, on 20,000 viewers in one process: one relay, the person's senders, 72 s | 0.56 ms |
| the same for all relays and streams | 1.7 ms |

`meanwhile` reads a grid and no probe, since a probe needs an episode and the senders' accounts. Health is gathered while trouble is sent at once, so the latest seconds of a grid show only those who were hit. The twelve seconds before the gap give the number who were watching.

## Wrong guesses

- That a grid of the whole room is cheap enough for somebody with no report at all, as that is rare. While 250,000 join it is not rare, and the room has hundreds of relays. It took 25 of the gateways' 56 s, and tickets were refused. Such a person now gets `meanwhile` only in a room of up to 300.
- That a viewer who gets nothing is rare enough to have the senders read again. Every outage looks so. A time that is an episode is now left to the rules.
- That a session which never reported is in the room until it is said to have left. Its lane rests and is not read, so the cluster and `diagnose` differed. Only an unmeasured session now keeps its lane awake.
- That an absent sender is on the sender's side. In one recording the relay had thrown the host out, so the observation has no side.

## Storing `left_reason` and `measured`

A roster's records only grow, and these can change, so they go with `left_at` in the session's record. A lane that is restored reads only the heads of records, whose flags have no bit to spare. A `left_at` of -1 therefore says that they follow. Sessions without them keep their bytes.

Giving an unmeasured session a `left_at` equal to its `joined_at` would have ended its debts with no new code. But it would then never have been in the room, and no ticket would find it. So the ledger asks whether it is measured.

A reason is free text, so an erasure of a name drops it. Cutting it to the word that tells of a removal would keep the observation, but the log's meaning would then depend on a list of words. The records of the departed are written anew, as those that no longer stand hold reasons too.

Below cluster version 7 they cannot be kept, since a copy on 4.0.0 would lack them. At first they were dropped with 200. Now a gateway refuses just such a registration with 503, and a shard that has yet to learn of the new version says in its result that it dropped them.

## Reading a complaint

The first list of phrases was tried on about 100 complaints that were written to break it, as people type them. It misread or missed most: "the audio wasn't working" was no complaint, and "I didn't get kicked out, it just froze" was one of being dropped.
Listing each form would multiply the list. So words that mean the same are first brought to one form, and a denial carries over "get" and "or". On 32 further phrases that gave 23 right, and 29 once their false alarms had been mended.

## What is left

A ticket about a whole room is asked back with the room's worst shared episode, and gets no verdict. Judging one of those who were hit in the writer's place would put a stranger's name on a customer's link.
`low-resolution`, a long jitter buffer and a paused element need fields that reports do not have.

## Words that are not recognised

A text with no listed phrase counted as a freeze, and only one complaint was answered. A longer list would fail on the next wording, so the default is turned around: such words are the complaint `other`, which gets no all-clear.

Sixty tickets were written before the change, by the model that made it, and most avoid the listed phrases on purpose. Every second one was kept aside. Their writer had no trouble, so only a freeze can be ruled out.

| the 30 that were kept aside | before | after, at first sight |
| --- | --- | --- |
| all-clears among the 27 that complain of more than a freeze | 20 | 1 |
| `other` among the 3 of a freeze alone | 0 | 1 |

The miss was "video hung and next thing I know I'm in the lobby", whose second clause was passed over as a plea or an errand. That exception is gone, and all sixty are now test data.

The cost is caution. Of 1,510 older labelled tickets that are answered, about a quarter have no listed phrase, and about one in thirty has `other` beside a listed one, often for a consequence: "it froze and I missed the answer". With an episode and no observation their words are unchanged.
"No picture" and "black screen" stay `other`, as a picture can be decoded and never shown. A person's own mute is not looked for under `other`, since most viewers send nothing.

The side of a verdict that is too early to tell stays `none`, because it is in the digest and a recording must give the same. `too_early` stands beside it.

## What `other` costs a plain ticket

An independent test read the 1,500 labelled tickets of one recording. Of over 800 with a listed word for a freeze, 43 were `other` too, most often for "and I missed the end" or "and I had to reload". In the other direction, 9 of 17 new tickets with an unmeasured complaint, most of them beside a freeze, got an all-clear, as in "frozen video, static noise".

The list now has what follows from a trouble, more words for a freeze, and noises and captions under `other`. That left 28 and 1, on the same tickets that the phrases were chosen by, so new ones will fare worse.
Another 355 are `other` alone. Most are freezes in words that no list will have, but nothing in their form tells them from "the colours were inverted", so they stay.
