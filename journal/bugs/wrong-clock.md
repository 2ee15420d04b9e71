# A wrong clock ended sessions

**How it showed.** A ready edge whose clock was two days ahead called new tokens expired, which ends a client for good. One that was behind gave tokens that had expired already.

**Cause.** Credentials went by the process's own clock, trusted or not.

**Fix.** While its clock is in doubt, a process takes the time from the nodes whose clocks are trusted, as of its last polls. If there is none, a token that looks expired gets 503. An open stream keeps its expiry on the monotonic clock.

**Not chosen.** Refusing all tokens and registrations. A clock that is 300 ms off is distrusted too, and would take the process out of service.

**Tests.** `TestAnEdgeWithAWrongClockEndsNoSession`, `TestOnlyATrustedClockCallsATokenExpired`.

**Cost.** A few more readings of the clock for each request.
