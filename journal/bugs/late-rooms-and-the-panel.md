# Late rooms gave a large room's ticket 500, or changed it under `final`

**Found by** independent tests of verdicts and of the system's limits.

**How it showed.** Other rooms on a relay reported late. If that let the panel decide, the keynote's tickets on the relay got 500 for good. If it made the panel too thin, the digest changed and the verdict stayed `final`.

**Cause.** To learn whether late evidence matters, the verdict is judged again without it. That second judgement kept the first one's witnesses, and had no fallback from the panel.

**Fix.** Both are calls of [one function](../quick-equals-exact.md#one-way-to-judge), which chooses the witnesses by itself.

**Test.** `TestEveryQuickAnswerEqualsAColdOne`, in the scene of a panel that hangs on chance.

**Cost.** A revised ticket whose first final compared everybody does so again each time.
