# A ticket was blamed on a fault that came after it

**Found by** an independent test of the connectors.

**How it showed.** "My video froze" got the verdict of the host's fault a quarter of an hour after it was written. For somebody who stayed in the room it never turned final, and after an hour the desk took its note back. "At 10:14", written at 10:14:40, was blamed on a fault of 10:16.

**Cause.** A ticket with no time was judged on the whole stay, which ended at the present. A stated time reaches three minutes ahead, and the worst episode won.

**Fix.** The stay ends at the second of writing. Any other span is cut there if an episode began later, and otherwise keeps the minutes of the manual's table. The desk's reference leaves out an end that can move.

**Test.** `TestATicketIsNotBlamedOnAFaultThatCameAfterIt`.

**Cost.** A span that is cut is judged twice. A ticket that is open in the desk's queue during the upgrade can get a second note with the same verdict, as its reference has changed.
