# A relay was blamed for a track that it had been told to hold back

**Found by** an independent test with a real mediasoup.

**How it showed.** A moderator paused the host's producer on the server, or her request to resume it took 10 s. Her reports showed a live track, and the verdicts blamed the relay.

**Cause.** The adapter could not be told of a pause at the server, and the viewers' knowledge of the mute was not reported.

**Fix.** A producer's `appData` takes `paused`. Where the sender says that a track is on, and a viewer who hears the relay has been told that it is off, the viewer's verdict says that it either failed or was switched off.

**Test.** The rules' script `hearsay`, and `web/client/test/mediasoup.test.ts`.

**Cost.** A relay that drops one sender's tracks just as she unmutes, and loses that news too, is no longer blamed. Its reports are the same.

**The sender's own ticket** still blamed the relay after that, and so did the room's list, as an audience's totals do not count `sender_muted`. Before such totals blame a relay for a silence, [a few viewers are now read](pages-count-hearsay-mute.md), which takes two to four more rounds. `TestASendersTicketBlamesNoRelayForATrackThatItsViewersKnewAsMuted` shows it.
