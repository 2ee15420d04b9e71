# A test on simulated time crashed the runtime

**How it showed.** `TestOverloadDoesNotFeedItself` died once in 13 runs under the race detector, with SIGSEGV below `maybeRunChan`.

**The cause.** In Go 1.26 all timers of a synctest bubble share one context of the race detector (`unlockAndRun` in the runtime's `time.go`). A channel timer that is already due when somebody
first waits for it is run by that goroutine. The test's 2,000 clients do so with their tickers, on several threads at once, and corrupt the context.
Sixty-four goroutines that do nothing else crashed five runs of five, in a tenth of a second.

**The fix.** `bubble.Test` is `synctest.Test`, on one thread if the race detector is on. The runtime runs a timer without preemption, so no two overlap. No test's workload or assertion has changed.

**Not chosen.** Rewriting the clients to avoid due timers. The product's own `time.After` and `Reset` can be due as well, so nearly every bubble with two goroutines had the pattern.

**Test.** `TestManyGoroutinesMayRunTimersThatAreDue`, under `-race`.

**Cost.** Bubbles use one core under the race detector, which finds races by their order and not by their timing.
