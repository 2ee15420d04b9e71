# A mail with a slow date got a final "No episode"

**Found by** two independent tests of [the cut at the writing](reports-chose-the-span.md), before its release. 5.0.0 did not have it.

**How it showed.** She froze at 20:30:10, and mailed "froze at 20:30" from a computer whose clock was 45 s slow. Without `at`, or after a slow delivery, the span ended at 20:30:00.

**Cause.** The cut trusted a date that the customer's own clock had given, and nothing looked at what it had cut off.

**Fix.** A mail that names a minute after its own date is read to the end of that minute, or until it arrived. And before a reading that ends at the writing gets "No episode", the time that a slow clock could hide is judged too: a quarter of an hour after a mail's date, and any later minute that the text names. An episode there is asked back. Reading those minutes outright would have blamed faults that came after a rightly dated mail. No report has a say in the span.

**Test.** `TestAMailWithASlowDateGetsNoAllClear` and `TestAMailWhoseDateIsMinutesSlowGetsNoAllClear`.

**Cost.** A mail with no episode, whose span reaches its date, takes one more verdict. A ticket that `at` dates within the minute that it names is cut at `at`, as before.

**The first fix fell short.** It looked three minutes past the date, and took a range for its first minute. Another independent test got all-clears from a clock that was four minutes slow.
A clock that is over a quarter of an hour slow still can. With no bound, any later fault of a long stay would turn a final answer into a question.
