# Tickets were told "out of reach" with every node well

**How it showed.** In the overload trial, 53 tickets got 503.

**The cause.** There were four ways. A ticket whose time ran out in a lane's queue or on a starved core was worded like one that no copy had heard.
So was one that waited for its own node's copy to apply the log; a run of the trial with the other three fixed still had 19 of those.
A shard's 429 for a question on other rooms or incidents was wrapped in a 503. And the rules' own deadline gave 503.

**The fix.** When time runs out, the router asks the shards' copies how they are, for 100 ms at most. If a majority is there, one that has not failed the question has applied the log or is applying it,
and no question waits for the archive, the refusal is 429. A copy that is too starved to say so counts if it has answered anything since the ticket began. The other two keep or get that code.

**Tests.** `TestOnlyAShardThatCouldAnswerIsCalledBusy`, `TestATicketThatRunsOutOfTimeSaysWhetherTheNodesAreWell`.

**Cost.** Such a refusal takes one more call to each node, and up to 100 ms. It stays 503 while the nodes are of an earlier release.
