# Six fixes' tests had never been seen to fail

A review noticed that of six fixes of 3.0.0. Each part of each was undone in turn, and its tests were run.

| fix | parts undone | not caught, and the test that now does |
| --- | --- | --- |
| [leavers](last-report-after-left-at.md) | 4 | |
| [sessions registered ahead](registered-ahead.md) | 3 | |
| [moved reports](first-placement-stays.md) | 2 | |
| [slow clocks](slow-clock-revises.md) | 3 | the note that has the report's old time judged again: `TestTheTimeThatALateReportLeavesIsJudgedAgain` |
| [joins in an outage](joining-in-an-outage.md) | 5 | the wait between a restart and its first tick: `TestARegistrationThatAnOutageHeldUpIsNotLate` |
| ["0 moving"](zero-moving.md) | 5 | that `Status` asks `MustMove` at all: `TestStatusSaysMovingFromWhenANodeIsToBeEmptied` |

No fix was found wrong.
