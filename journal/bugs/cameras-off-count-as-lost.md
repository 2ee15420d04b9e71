# Others' cameras that were off counted as lost

**Found by** `TestEveryPageSaysWhatEverybodysVerdictSays` with `-meeting-seeds 1000`.

**How it showed.** In a gallery, one sender's uplink failed while two others on the same relay had camera and microphone off. 25 of 27 verdicts were `inconclusive`, "because several were lost together". In smaller meetings, the sender's ticket and the list blamed the relay.

**Cause.** Some browsers book a muted microphone as lost speech, and the windows take a dark camera for lost if its voice is. A probe was told of the muted microphones, and not of those cameras.

**Fix.** It is told of both. It also allows for the mark of an empty report, which reaches a second back, further than a mute's margin did.

**Test.** That test's seeds 46, 299, 466 and 775.

**Cost.** A probe lists up to twice as many streams. The grade of 5,770 tickets on new seeds did not change, as few of the simulator's senders switch both tracks off.
