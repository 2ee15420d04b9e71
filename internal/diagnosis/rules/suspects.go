package rules

// suspects is every part that can rival an accusation. Facts are checked from the left, so one that costs a round over the network comes last.
var suspects = []*suspect{&uplinkSuspect, &encoderSuspect, &nearRelaySuspect, &sendersRelaySuspect, &viewersRelaySuspect, &downlinkSuspect, &listenersSuspect, &nextRelaySuspect, &nearLinkSuspect, &decoderSuspect}

// alone: the viewer lost this sender and not everybody, so the fault may lie anywhere on this stream's way.
var alone = not(lostOtherSenders)
