# A room's pages counted a telephone's mute as time lost

**Found by** an independent test of the fix for mutes that only viewers report.

**How it showed.** A sender who makes no reports muted for a minute, and the viewers reported `sender_muted`. Each verdict had no episode, while the summary had everybody hit and the list had an inconclusive episode.

**Cause.** Only a viewer's own ticket read that flag. The windows, from which the pages count, do not record it.

**Fix.** A platform tells all viewers alike, so up to three of those who were hit speak for an audience. Their reports are read by the functions that their own tickets use. The search for episodes, the summary, the list of the affected and an estimated timeline all take that answer.

**Tests.** `TestNoPageCountsAMuteThatOnlyTheViewersReport`. `TestOneListenersWordOfAMuteHidesNobodyElsesLoss` and `TestATelephonesLossAfterItsMuteIsCounted` guard against excusing too much.

**Cost.** Three or four more rounds for each two minutes in which many lack a sender who makes no reports. Other rooms pay nothing.

**What failed, or is left.** Leaving such tracks out of the windows would be one line. But it would change what stored windows mean, and believe the flag where the sender's own reports deny it.
