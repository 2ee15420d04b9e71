# `Close` from `OnError` never returned

**How it showed.** An app that closed the Go client as it heard of a rejection hung for ever. `Close` also gave nil after a rejection, against its page.

**Cause.** Callbacks ran on the goroutine that `Close` waits for.

**Fix.** `OnError` and `RenewToken` run beside that goroutine, which waits for `OnError` until `Close` is called, and for `RenewToken` until its context ends. `Close` gives `ErrRejected`.
Letting `Close` return when its context ends was not enough: called from `OnError`, it would still have delivered nothing.

**Tests.** `TestCloseFromOnErrorEndsWithItsContext`, `TestCloseFromOnErrorStillDelivers` and `TestCloseSaysThatTheSessionWasRejected` in `client`. `TestAWrongTokenStopsTheClient` expected nil, and now expects what the page says.

**Cost.** Failures that come while `OnError` waits in `Close` are not told again.
