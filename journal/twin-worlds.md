# Rare faults with the reports of common ones

A verdict is a function of the reports. If two worlds give the same ones, they get the same verdict. The common world of each pair
must get its answer, so `inconclusive` is not open, and no rule can be right in the rare one.

`TestRareFaultsHaveTheReportsOfCommonOnes` plays both worlds in the simulator, finds every report equal, and checks that both get the common one's verdict.
A test that asked for the rare world's answer was once kept as a known bug. No rule could ever have passed it, so it went.

| rare world | common world | why that must be answered |
| --- | --- | --- |
| The relay of a sender who is alone on it is overloaded | The sender's uplink is capped | a basic scene |
| A relay drops one client's packets | That viewer's downlink does | a basic scene |
| A relay drops those of four clients in thirty | Their office's link does | the promises name the viewer, also when neighbours share the link |
| A relay lets its only newcomer not connect | That person's firewall does not | a blocked port is the commonest cause of no connection |
| All of one relay's people have bad lines, and nobody elsewhere | The relay fails them in turn | [a chronic relay](chronic-relay.md) must be found |
| An office is all of a relay's viewers | The relay loses packets | a basic scene |
| A viewer's link fails just as the relay fails all its others | The relay fails them all | a basic scene |
| An uplink is out just as its relay stops sending, and no other room has a sender there | The relay stops | a basic scene |
| A sender's relay stops forwarding, and all the viewers are on one other | That other drops the sender's feed | a relay's loss; the side is right in both |
| A sender who only speaks hides its loss | Its relay loses what it forwards | a basic scene |

One more is a whole fleet, and has a test of its own: a provider that has the only sender of every room, and loses what they send, leaves the reports of a site whose relays all lose packets on the way in.
That holds only while the senders' tags do not name the provider. It also holds if the site is one relay and some that have a room each.
Relays that fail some of their people in the same seconds have a test too. Two of them leave the reports of a provider, which is far commoner. A provider that has most of one relay and nobody elsewhere leaves those of that relay.

**Two twins that were wrong.** Each had replaced a marked test, whose scene is now back and passes.

- The scene of that provider had tags, and its twin had not those. With all 24 senders on one network and no viewer on it, the common world needs the same coincidence as the rare one, and is no longer common.
  A control now looks at what was sent if viewers were hit in several rooms and no cohort was proven. A network that has all the senders then leaves a doubt, so the verdict names both and the relays get no incident.
  A blackout is left out, as a platform that goes dark must have its incident. So is a relay of 40 rooms that are all hit, for which no control is read.
- A provider that fails most of one relay's people in turn was paired with a relay that fails just those people. That world was made by renaming the faults, and no relay behaves so:
  it spared a quarter of its people for minutes, while people elsewhere had the same bouts. [The verdict now names both](chronic-relay.md#a-relay-of-a-few-rooms).

Five more need no second recording.

- **A room's only relay loses packets only on their way in, from its only sender.** Nothing observes the way between a sender and the relay's input, so this is the uplink's loss under another name.
  The rules give the uplink only if the viewers on that relay lost no more than the sender, since a relay that drops packets nearly always drops them both ways.
- **The reports name no relay, and a relay with one viewer fails.** With the field `relay` taken out, these are the reports of the second pair above.
- **A relay sends one viewer nothing, and their client counts no responses.** All that shows the answers is a round trip that changes, and it need not. Without one, these are the reports of the second pair too.
- **An uplink fails just as its relay fails its own viewers, and no other sender is on that relay.** Each way in or out of the relay then loses packets, as when all of it fails.
- [All the witnesses claim health](twin-witness-claims-health.md).

**No longer a limit.** Two viewers' own outages on clocks with no time exchanges could pass for one fault of their relay. That is now `clocks-unsure`.
