# Dead links in a release's archive

**How it showed.** Eleven links of the manual and the journal led nowhere in an unpacked archive.

**Cause.** They pointed at source and test data, which an archive does not hold.

**Fix.** Those pages name the path in the source, with no link. It costs nothing.

**Test.** `TestLinksLeadSomewhere` fails on a link from a shipped page to a file that is not shipped.
