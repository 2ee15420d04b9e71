# A body that was cut short was called invalid

**How it showed.** A review. A `POST /v1/reports` whose upload broke off, with the way back still open, got 400 `invalid`. Both clients, in every release, end the session at that code and drop what they hold.

**Cause.** Every error in reading a body but a timeout was taken for the caller's.

**Fix.** Errors of the connection are told from those of gzip and JSON where they arise (`upload` in `httpapi/body.go`), and get 503 `unavailable` on every route. All clients repeat that.
A body that arrives whole by its HTTP framing and is broken inside stays invalid, or a client would repeat it for ever.

**Test.** `TestABodyThatIsCutShortIsToBeSentAgain`. **Cost.** None.
