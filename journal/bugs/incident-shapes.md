# Faults were cut short, lost or listed twice

**How it showed.** Twenty minutes of loss gave an incident of 22 s. A lull at a slice's end lost the next 134 s. One relay's fault gave two incidents.

**Cause.** A slice followed its fault by judging ever longer spans, while the later slices judged the same time on other spans, and the two could disagree. A long span also met the rules' bound of 64 episodes. A relay's later slices did not read back to where the darkness had begun.

**Fix.** Each slice is judged on fixed margins, and cut to its own 30 s. An incident is a run of such parts. A relay's votes are read further back for as long as that could convict it, and its page does the same. `diagnose` follows a verdict's incident back to its start.

**Tried.** Parts alone. A slice two minutes into a fault has no baseline, and blames nobody, so long caps and outages were cut or split. Such a slice now carries on the fault before it.

**Tests.** `TestALongFaultIsOneIncidentThoughItsLaterSlicesCannotTellWhoseItIs`, `TestASendersFaultThatPausesIsNotLost`, `TestARelaysFaultIsOneIncident`.

**Cost.** An incident of n slices takes n judgements of a slice each time, where it took log n longer ones. One that ends within 5 s of a slice's end is final 30 s later.
