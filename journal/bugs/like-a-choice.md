# Faults that only look like a choice

Two known wrong answers had one root. In a viewer's reports a fault looked just like something that people do on purpose, and only the sender's reports could tell the two apart.

## A camera that is never offered

**Problem.** On a real LiveKit server a host reconnected, and the camera made no frame from then on. The relay offers a track only once media arrives, so the viewers' reports listed the microphone alone, and their tickets said "no episode".

| option | why not |
| --- | --- |
| Count every watched track that leaves the list as lost while its sender has it on | A gallery drops pictures by choice all the time |
| Blame the sender's device if the camera is on and makes no frame | With dynacast, LiveKit stops the encoder of a camera that nobody asks for. A lone viewer who unsubscribes gives the same reports |
| **Say `inconclusive`, with the sender's device as the suspect** | chosen |

`episode/deadcamera.go` looks only when a ticket has no episode. It reads up to 16 senders whose picture the person had and lost, or whom they hear while they list no picture at all. The second covers a viewer who joined after the camera died. The price is one more round for those tickets.

## A crash in a pause

**Problem.** A shard judges only the slices that some report marks. A sender who crashes in a pause leaves silence with nothing concealed, as a mute does. 10 of 278 simulated crashes had tickets that blamed the sender, and no incident.

| option | why not |
| --- | --- |
| Mark every report in which all of a sender's tracks are silent | On LiveKit and mediasoup a remote mute looks so. Every meeting with one listener would be judged twice a minute |
| Mark when the watermark gives up on a sender, as the earlier entry proposed | An idle lane gets no ticks. A past room that is sent in a second would never be marked, and the cluster would differ from `diagnose` |
| A sum for each slice that each sender's next report cancels | It is free of order, but adds stored state, and work for every healthy report of a sender |
| **Mark the silence, unless the sender's latest report is within 12 s and says that the track is off** | chosen |

The exception depends on the order in which reports arrive, but only in one direction: a word that comes late makes the shard mark more. The judgement asks for a silence with no such word within 13 s, which every order marks. So incidents still depend on the set of reports alone.

Of 280 crashes (`sender-crash`, seeds 1000 to 1279), none now has a ticket that blames the sender and no incident.
