# "No episode" was told while the session with the freeze was awaited

**Found by** an independent test of verdicts.

**How it showed.** Somebody reloaded, and their first session's reports were stuck. They got an all-clear if the new session's id sorted first, or if the old one had joined 60 to 120 s before the span.

**Cause.** The check looked among the people that a verdict names, where each has one session. And it began 120 s before the span, while the rules leave out a silent session from 60 s before.

**Fix.** It looks at all of the person's sessions, and asks just what the rules do: whether one joined before all that they read, and has no report in that.

**Tests.** `TestSomebodyWhoseEarlierSessionIsAwaitedIsNotCalledAbsent` and `TestEveryQuickAnswerEqualsAColdOne`. The first had a session that owed reports and was not awaited, which no lane gives. It now ends that session with a `left_at`.

**Cost.** None: the first round had those sessions already.
