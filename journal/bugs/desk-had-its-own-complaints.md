# The desk noted billing tickets, and missed complaints

**Found by** an independent test of the connectors.

**How it showed.** "My card is frozen" got a verdict on the customer's one webinar. An echo or a failed join got no note beside a refund. A contact's zone of `GMT+2` was silently read as the desk's.

**Cause.** The desk had its own list of symptoms. It relied on unclear tickets having no time, which stopped holding when a stay could answer them. An unknown zone was dropped.

**Fix.** It asks the cluster's reader for the symptoms, and keeps only the words that say what one is said of. An unclear ticket needs a time. An unknown zone goes into the text.

**Test.** `TestTopics`, `TestWordsThatGiveNoTimeAndTellOfNoCallGetNoNote` and `TestWhatTheClusterIsToldOfTheRequester`.

**Cost.** The desk tokenizes each clause once more.
