# A relay that people could not connect to was cleared

**Found by** four modelled cases: `model-handshake-fails`, `model-newcomers-refused`, `model-relay-unreachable` and `model-host-thrown-out`.

**Cause.** The rules knew only faults of a connection that is up. Those who were connected already counted as spared, though they say nothing of a new connection.

| what happened | the answer was | now |
| --- | --- | --- |
| The relay answers the checks, and the handshake fails | their own line | An answer counts if the connection is still down 5 s later. The verdict names both, for a viewer or a sender, with or without tracks |
| The relay lets no newcomer in | their shared downlink | They are compared with the other newcomers in all its rooms. If nine in ten were refused, the verdict names both. It names the relay if they are 25 in seven rooms, or most of its people |
| Nobody connects, and no report lists a track | `not-connected`, and no incident | Such a report votes. The incident takes three rooms whose own reports say that nobody was connected |
| The relay ends the host's session | a viewer was told `none` | The time until the host is back is an episode, which names the relay and the host's uplink |

**Which vote.** A report with no track and no connection counts as dark. These were the other ways:

- As hit, one person behind a firewall would be all of a room that waits for its host, since those who did connect have no vote. Three such webinars would convict their relay.
- If those who wait counted as fine, they would speak for a relay that forwards nothing, and so would viewers whose tracks it had removed.
- A made-up relay for connections would be exact, but needs its own watermark and its own lines in exports.

Darkness that never began convicts nobody, so the new vote can only nominate. For the same reason a verdict in a waiting room counts all whom the refused cannot account for as admitted.

**What failed.** I first took a room's growth for the number that it admitted. An independent test let 70 in while as many left, and 3 of 58 verdicts blamed the healthy relay and 27 more became undecided. Each lasting step up now counts, which left one undecided.
I also convicted for seven people in three rooms. One company behind its firewall gave that, so it is now only a doubt. That costs the company's people their verdict if nobody else joins meanwhile: 9 of 46.

**Tests.** `TestOnlyARelayThatNobodyReachesIsBlamedForIt`, `TestAViewerLosesAHostWhoIsThrownOutButNotOneWhoLeaves`, `in_turn_test.go` in `internal/tools/grade`, and the simulator's kinds `handshake-fails`, `newcomers-refused`, `newcomers-behind-firewalls` and `relay-unreachable`.

**What is left.**

- A relay's only newcomer leaves the reports of a firewall, as `TestRareFaultsHaveTheReportsOfCommonOnes` shows.
- A client that gives no `connection` casts no such vote, and nor do reports that were saved before cluster version 7. The verdict is then `not-connected`.
- A host who is thrown out and never comes back has left, as far as their viewers' verdicts go. A gap of about 2 s in which the tracks linger can pass for a switch.
