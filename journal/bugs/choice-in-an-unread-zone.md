# A choice that was typed as a ticket was asked back again

**Found by** an independent test of tickets.

**How it showed.** In Manila's and Havana's zones, the text of a choice got another question when it was asked.

**Cause.** It ended in the zone's letters. The reader takes PST for Los Angeles, knows no CST with Havana's offset, and knows no AKST or EAT at all.

**Fix.** A choice has letters only if the reader can take them for no other offset. Otherwise it has the offset, as in "UTC+08:00".

**Test.** `TestAChoiceIsAnsweredWhenTypedInAnyZone`.

**Cost.** Choices in Chicago's winter and in India now have an offset too, as CST and IST each mean several.
