# A ticket of 32 KB took 40 s to read

**How it showed.** 2,000 lines of `to:`, or `Agent:` repeated with no space, held a request for seconds before admission.

**Cause.** Each line that looked like a header searched all that followed for a sender, and each label searched to the end of its word.

**Fix.** A run of headers that is no mail's is passed once, and a word's end is sought within 512 bytes.

**Test.** `TestATicketOfManyLabelsIsParsedQuickly` compares eleven such texts with prose of the same length, so that the machine's speed does not count.

**Cost.** A word of over 512 bytes is cut in two. No id or name is that long, and links are not cut.
