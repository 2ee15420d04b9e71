# Rooms waited for a repeated roster, and not for a short stay

The wait for registrations is superseded by [a clock for each gateway](../gateway-clocks.md).

**How it showed.** Reviews of [the wait for refused registrations](refused-registration.md) found both. A roster whose repeats each took over a second kept its room provisional for 10 minutes.
And a stay that ended while its registration was being refused was late, if the retries then had `left_at` and went on for over a minute.

**Cause.** A gateway guessed which sessions were new. It took all without `left_at` for new, and none with it that had joined over a minute ago.

**Fix.** A gateway remembers hashes of the last 100,000 to 200,000 recent stays that it has registered, and awaits none of those. It awaits any other that is refused or stuck, with or without `left_at`.
Only a call's first second still passes over the end of a longer stay, as an earlier try's wait then covers it.

**Tests.** `TestARosterThatIsRepeatedIsAwaitedOnlyForItsNewSessions` and `TestWhichRefusedRegistrationsAreAwaited` in `internal/server/httpapi`, and `TestWhichRegistrationsAreAwaited` in `internal/ingest/presence`.
The second had the short stay's lateness as its expectation.

**Cost.** About 5 MB at a gateway. A `left_at` that is refused, within 10 minutes of `joined_at` and at another gateway than the first registration, holds its room as a newcomer does. A roster's first slow pass through each gateway still does too.
