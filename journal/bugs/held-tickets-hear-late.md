# Held tickets missed a change, or heard of it late

**Found by** independent tests of verdicts, of the limits and of the connectors.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A registration changed the digest, and the ticket slept on | A glance counted only reports | It also stamps the sessions, and the reports that a time exchange can move | `TestAHeldTicketIsHeardAgainAfterARegistration`, `TestEveryQuickAnswerEqualsAColdOne` |
| With 500 rooms a core, a change took 5 s | A core could hold 512 tickets, and make 100 glances a second | The pace follows from the most that are held: each room within 1.25 s | `TestEveryHeldTicketsRoomIsGlancedAtInTime` |
| Other rooms took 6.9 s | The 5 s between hearings and a page's age added up | The owner says how old its pages are, and the next hearing comes when they are 4.5 s old. That also holds where only the ticket's own room is open | `TestAHeldTicketIsHeardBeforeWhatItReadOfOtherRoomsIsFiveSecondsOld`, `TestAnAnswerSaysHowOldItsOpenPagesAre` |
| `ask --wait` took 25 s for a final beside a paused node, and twice its limit otherwise | Each node got the whole wait | The client asks a node the time while it holds, and leaves one that does not answer. The next gets what is left | `TestAHeldTicketLeavesAPausedNodeAndKeepsToItsWait` |

**Not chosen.** Younger pages for held tickets would have the totals gathered twice as often, since every console holds. A hearing every second would cost five times as much. To ask once without a wait would miss a node that is paused later.

**Cost.** With every place taken and each ticket on a room of its own, glances take four times the CPU that they did. Hearings on a room that keeps changing are 1.5 s apart, and not 2 s. A held call sends one more small request a second.
