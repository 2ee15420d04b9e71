# The webhook passed over a sender whom few of a large room watched

**How it showed.** An experiment played a room of 200 viewers, of whom 45 watched the sender. The incident was listed, and the webhook, set to rooms of 50, heard nothing.

**Cause.** The threshold was held against those who were compared.

**Fix.** For an incident that too few watched, the monitor counts who was present as it began, as the timeline does. The count travels with the incident, from cluster version 3, and is not served.

**Test.** `TestTheWebhookHearsOfASenderWhomFewOfALargeRoomWatch`.

**Cost.** With a webhook, one more round to the room's lanes each time such an incident is judged. A session that crashed counts until its `left_at`, so a room whose backend gives none can seem larger than it is.
