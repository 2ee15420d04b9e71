# Seals grew for many periods in a flood

**Found by** [the overload trial](overload-trial-4.0.0.md), in `streams`.

**How it showed.** A node's memory went from 434 to 602 and 761 MiB in 24 s.

**Cause.** When reports come faster than they are sealed, each seal is larger than the last, until the copy's share of memory is full. That share was sized for a period of 30 s, whatever the period was.

**Fix.** The share follows `--seal-every`, down to 128 MiB.

**Test.** `TestUnsealedReportsAreBoundedByThePeriodHoweverLargeTheMachine`.

**Cost.** With a short period, a stalled disk stops reports sooner.

**What is left.** Seals still grow until the share is full, and one run of three narrowly failed.
