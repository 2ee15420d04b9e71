# Wrong verdicts beside a host's switches, and when one of two connections is closed

An experiment found these with real Chromium.

| how it showed | cause | fix |
| --- | --- | --- |
| A host switched their tracks off and on three times in an outage of 10 s, and viewers were told that the host had had them off | A report with a switch excuses itself, the next one and the wait for a key frame, so half a second excuses four | Excused damage is no health if packets were lost while the track was on, or speech was sent and did not come |
| A speaker's app closed its sending or its receiving connection, and kept the other. They and their viewers were told "no episode" | Only a report with no link and no tracks counted as a closed connection | Sent tracks that vanish while on count too. So do received ones, if their sender went on |
| A host stopped their camera's transceiver, and the relay was blamed until it answered the offer | The track was listed as on, and a sender with no counts shows no trouble | A track that loses all its counts may have been switched off |

All are now `inconclusive`. The second needs the field `connection`, as a client without it may drop a track to say that it is off.
An experiment showed that its first form missed a connection that had died before it was closed, and one of a tab that was hidden for a moment.

**Not chosen.** Excusing less around a switch. Reports do not say when in them it was, and a real relay takes time to resume a stream, so healthy rooms would get episodes.

**Tests.** `TestAHostsSwitchesDoNotHideTheirOutage`, `TestGivingUpOneOfTwoConnectionsIsNoHealth` and `TestATrackThatIsNoLongerCountedBlamesNoRelay`.

**Cost.** One more round for somebody with no episode who sent, and took in nothing, for over 4 s after they had. An app that drops all its subscriptions instead of pausing them gets `inconclusive`.
So do a speaker and their viewers if the app closes its sending connection before its client has seen the tracks go off, as those are the same reports.
