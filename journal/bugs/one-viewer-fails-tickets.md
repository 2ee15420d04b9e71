# One viewer's reports made another's ticket fail with 413

**Cause.** A ticket reads the reports of the senders and of a sample of those who were hit. A lane refuses a session with over two million tracks, and that refused the whole round.

**Fix.** A round that is too large is asked again in halves, and a person who is too large alone is left out. The rules themselves leave out anybody but the complainant
from half a million tracks on. That is below the lanes' limit, so a cluster and `diagnose`, which has no such limit, leave out the same people and give the same digest.

**Failed try.** Having the lane answer with no reports would not work: a first round reads senders over a longer time than the rules ask for, so the answer would depend on earlier tickets.

**Test.** `TestOneViewersFloodDoesNotFailAnothersTicket`.

**Cost.** About eight more rounds for a ticket that meets such a session. The flooder's own ticket is still refused.
