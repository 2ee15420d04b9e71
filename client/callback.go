package client

// The app's callbacks may call Close, which waits for the goroutine that made the callback. So they run beside it.

// await runs a callback, and reports whether it returned before giveUp was heard.
func await(callback func(), giveUp <-chan struct{}) bool {
	returned := make(chan struct{})
	go func() {
		defer close(returned)
		callback()
	}()
	select {
	case <-returned:
		return true
	case <-giveUp:
		return false
	}
}

// tell calls OnError, unless an earlier call is still running. It waits for it unless Close is called meanwhile.
func (c *Client) tell(err error) {
	if c.options.OnError == nil || c.telling.Swap(true) {
		return
	}
	select {
	case <-c.closing: // that Close is not this callback's
	default:
	}
	await(func() {
		defer c.telling.Store(false)
		c.options.OnError(err)
	}, c.closing)
}
