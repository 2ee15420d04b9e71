# A witness who joins or leaves during an episode can be marked as affected with no loss in their row (open)

**How it shows.** 32 of 4,992 affected witnesses in simulated keynotes have a timeline row with no loss. All joined or left during the episode.

**Cause.** A lane judges each report by itself, and counts such a witness as hit by the few that it has. A person's row is read as their own ticket is, which excuses the wait for a first key frame and leaves out too small a loss.

**Fix.** None yet. The lanes' answers would have to change, and nodes of an earlier release give the old ones during an upgrade.

**Test.** `TestAWitnessWhoJoinsOrLeavesDuringAnEpisodeIsAffectedOnlyIfTheirRowShowsALoss` is expected to fail. `TestAVerdictAgreesWithItsWitnessesRowsAndSeats` keeps it to those witnesses, and under 1%.
