# The sign-in callback read a stranger's body

**Cause.** `FormValue` parses a multipart body, into memory and then onto the disk, and anyone can get the cookie of an attempt.

**Fix.** The callback reads only its query. No other public route parses a form.

**Test.** `TestTheCallbackDoesNotReadAStrangersBody`.

**Cost.** None.
