# "Back to the ticket" was refused for a ticket with an offset

**How it showed.** An experiment asked about "17:10 UTC+2" in the console, opened an episode and followed the link back. The page said that "UTC+02:00" is not a time zone.

**Cause.** The link gives the reading's zone as `tz`, which took only IANA names.

**Fix.** `tz` also takes an offset in the form that a reading has.

**Test.** `TestAReadingsZoneCanBeGivenAsTheZone`. It costs nothing.
