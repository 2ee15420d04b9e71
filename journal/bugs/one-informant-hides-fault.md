# One viewer's stuck `sender_muted` hid a whole room's fault

**Found by** an independent test of [the pages' reading of mutes](pages-count-hearsay-mute.md), whose fix caused it.

**How it showed.** All 21 viewers lost a host who makes no reports. One of them always reported `sender_muted`. The summary had nothing lost and no page listed an episode, while the honest viewers' verdicts had the loss.

**Cause.** The informants were drawn from those hit on one relay in one second, which could be that viewer alone, and a tie went to the mute. Their word then held for the stream on all relays for two minutes.

**Fix.** A mute takes the word of two informants, unless the stream has only one viewer then. They are drawn from the relay on which most were hit, or from all relays if none has three. A second in which one or two of many were hit is not asked about.

An independent test of this fix then had a telephone muted while one relay was down. That relay's viewers had not heard of it, so the mute counted as lost for everybody. If the first informants know of no mute and three were hit on a second relay, those are now asked too.

A viewer's verdict reads only their own flags. A sender's verdict asks informants about each episode on its own relay, and can only be put in doubt by them, so it needed no change.

**Tests.** `TestOneStuckListenerHidesNoFaultOfATelephone` and `TestListenersWhoAreCutOffDenyNoMuteThatOthersHeardOf`.

**Cost.** If only one of a telephone's two listeners reports its mutes, the pages count them as lost, as the other's verdict does. Two broken clients among three informants still outvote the rest. A real loss of such a sender on several relays takes a second inquiry.
