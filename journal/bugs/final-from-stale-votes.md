# A provisional verdict missed its own room's votes, and was then stored as final

**Found by** two independent tests that held answers against `diagnose`.

**How it showed.** With all of a cluster's only room acknowledged, a verdict blamed the viewer for up to 4 s, where `diagnose` blamed the relay. If a straggler's ticket was polled within 3 s of another on her relay, the wrong verdict came back as `final`, and was stored.

**Cause.** A survey and a control read the own room from the owner's pages, which a provisional verdict may get 4 s old. The verdict was then kept for repeats, under a hash that left the own room's votes out.

**Fix.** The own room [comes from its own lanes](../quick-equals-exact.md#the-tickets-own-room), and no verdict is kept.

**Finals that 5.0.0 has stored.** They are kept under their version of the rules, which has risen. So each question is judged anew, and gets a final of its own. A wrong one shows only as `earlier`, in a verdict that is revised. Issued verdicts and customers' links keep their bytes.

**Tests.** `TestEveryQuickAnswerEqualsAColdOne`, `TestTotalsTakeInOneRoomThatIsAheadOfThem` and `TestAProvisionalVerdictAmongFewRoomsSearchesTheLatestMarks`. The fault harness no longer lets a verdict lag in its own room's votes.

**Cost.** About 1.5 ms of CPU for a provisional ticket that reads a control in a small fleet. A repeated question costs what the first did.
