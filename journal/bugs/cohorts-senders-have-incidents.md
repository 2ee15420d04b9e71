# A cohort's senders had incidents of their own

**Found by** the test of [a cohort whose uplinks fail](cohorts-missed-or-prolonged.md).

**How it showed.** One provider's way up failed in 24 rooms, and that made 25 incidents.

**Cause.** A sender's incident was held against the cohorts only if its room could not clear its relay by itself. And it used a control's search, which does not read what was sent.

**Fix.** Every uplink's incident of a sender with tags now asks the other rooms on their relay. If those and other relays had trouble too, it also takes the cohorts' own judgement of that time.

**Test.** `TestACohortIsFoundIfOnlyWhatItsMembersSendFails`.

**Cost.** Such an incident takes one more round, and is final only once its relay's watermark has passed. While that relay's other rooms are out of reach, it stays provisional.

**What is left.** If so few of a cohort send that the other rooms' votes show nothing, they keep their own incidents, unless they are [in meetings of several senders](uploads-in-meetings.md).
