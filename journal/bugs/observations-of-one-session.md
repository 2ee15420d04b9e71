# Observations were true of one session, and false of the person

**Found by** independent, model-labelled cases.

**How it showed.** A host whom all heard through a phone or an encoder was "muted". Sound was "not passed on" to a partner who never connected, and was not missed after a reload. A phone beside a background tab was a rejoin. A crashed host was not absent. `silent-microphone` never fired in Chromium.

**Cause.** Each took the longest stretch of any one session, and asked no witness. Absence needed a last report. Chromium sends four to nine packets a second of silence, and the limit was five.

**Fix.** Observations are sets of times over all of a person's sessions, less the times in which somebody received the track. Absence also takes `left_at`. A background tab may be silent for a minute. The limit is twelve packets.

**Test.** `TestObservationsAndTheirWordsAreTrue`, and the seeded `TestEveryObservationIsTrueOfItsPersonOverAllTheirSessions`. Its first run found one more: a host was "out of the room" while their encoder streamed.

**Cost.** One or two more rounds, only where such an observation is about to be made. Without DTX a silent microphone stays unmeasured: recordings of Chromium have 50 packets and 36 kbit/s for a muted track, which is as much as speech can take.
