# A complaint in Zendesk's messaging widget got no note

**Who found it.** An independent check of the desk against Zendesk's documentation.

**How it showed.** The same words got a note by mail, and none in the widget.

**Cause.** Such a ticket's description is only a title. The customer's messages are in its conversation log, which the desk and its stand-in did not know.

**Fix.** The desk reads that log for a messaging ticket. No webhook tells of further messages, so a chat with no complaint is read again for half an hour after its last one. The stand-in follows the reference page "Conversation Log".

**Test.** `TestAComplaintInZendesksMessagingWidgetGetsItsNote` and `TestAComplaintInSeveralMessagesIsReadWholeAndCountsFromItsOwnTime`.

**Cost.** A call for each look at such a ticket, and about ten for a chat on another topic. A storm of chats is bound by the plan's calls a minute, unlike one of mails.

**What was left.** A complaint that followed over half an hour of silence was not read, until [the sweep listed changed chats](chat-read-in-part.md).
