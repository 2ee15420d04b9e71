# An erased room's incident stayed open

**How it showed.** The webhook never heard that it had ended, and its note took a place in every pulse until the retention had passed.

**Cause.** The erasure removed the incident with no event, and only a stored judgement could unpin the note.

**Fix.** From cluster version 3 an erasure withdraws what the webhook may take to be open, which includes every incident with an event still listed, and the note of a lane that is gone is settled whether or not it is pinned.

**Tests.** `TestErasingARoomClosesItsOpenIncident`, `TestAnErasureWithdrawsAnIncidentWhoseOpeningIsStillListed`, `TestTheWebhookHearsThatAnErasedRoomsIncidentIsWithdrawn`.

**Cost.** A receiver may be told of the withdrawal of an incident that it never heard of.
