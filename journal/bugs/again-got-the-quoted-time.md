# "It has happened again" got the verdict of the mail that it quoted

**Found by** an independent test of what agents are told.

**How it showed.** Two minutes after a real freeze, such a mail got the earlier freeze, "No episode", or a question that did not offer the new one.

**Cause.** Nothing after the quoted mail's date was a reading.

**Fix.** Unless the newer mail only asks for news, the person's hours since the quoted time are judged, and an episode in them brings a question that offers it. A mail that says that it recurred is always asked back.

**Test.** `TestAFollowUpWithNoTimeIsOfferedTheEpisodesSinceTheMailThatItQuotes`.

**Cost.** Up to six more hours are judged for such a mail.
