# A moment lacked those whose report on it was a minute long

**Found by** the pages' own test, on two new kinds with many background tabs.

**How it showed.** A second of a timeline had 20 hit, and its moment counted and listed 15.

**Cause.** A headcount read the reports that end up to 20 s after its span. A background tab's may end a minute later, and a timeline has it only because its span is longer.

**Fix.** For the sessions whose reports stop short of the span's end, a headcount also reads the rest of that minute.

**Test.** `TestOnEveryKindThePagesSayWhatThePeoplesVerdictsSay`, on `background-own-fault` and `background-beside-a-relay`.

**Cost.** One more round, on those sessions alone, if there are any.
