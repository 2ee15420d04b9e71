# A held ticket's refusal gave names to an agent who had signed out

**Found by** an independent test of erasure and access.

**How it showed.** A ticket was held, its agent signed out, and a namesake joined. The ticket got 409 with both people's names.

**Cause.** The caller was checked again only before a verdict.

**Fix.** They are checked again before any answer to a ticket that has waited.

**Test.** `TestAHeldTicketsRefusalIsNotForWhoeverHasSignedOut`.

**Cost.** One more check for a held ticket that is refused.
