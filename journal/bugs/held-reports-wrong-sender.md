# Held reports moved the blame to another sender

In an overload the complainant's later reports were held. A lesser episode that they had reported won, though the others on their relay showed a worse one.

**Cause.** The rules chose the worst episode from the person's own reports, and did not look at the time that those were missing for.

**Fix.** They ask how the person's relay fared in that time, and are `inconclusive` (`worse-unreported`) if most on it lost more.
A host who waits its turn does not move the blame: the viewers' own reports show the worse episode, which is then the host's or undecided.

**Tests.** `TestHeldReportsDoNotMoveTheBlameToAnotherSender`, `TestAHostWhoWaitsItsTurnDoesNotMoveTheBlameToAnotherSender`.

**Cost.** One more grid in a round, when the person's reports have a gap.
