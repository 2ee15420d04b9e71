# A healthy call got a final "inconclusive" after a reload

An independent test of the cluster found it. Anna reloaded, and later hung up 5 s after Ben. Her verdict said that some of her audience had yet to report.

**Cause.** Her first session had sent no last report, so she counted as still sending.

**Fix.** A session that fell silent long before another of the same person has ended.

**Test.** `TestASessionThatEndedInAReloadAwaitsNoAudience`.

**Cost.** It changes no format and no protocol, and was not timed by itself.
