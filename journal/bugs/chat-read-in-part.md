# The desk read only part of a chat

**Found by** an independent test of the desk.

**How it showed.** A complaint in Zendesk's widget got no note if it followed half an hour of silence, or a hundred other events. "Just now" in a later message counted from the first.

**Cause.** Zendesk's sweep listed only new tickets, and only the first page of a conversation log was read. A sitting had the time of its first complaint.

**Fix.** The sweep also lists the chats that were updated. Zendesk's help article "Why does my update timestamp change when there are no system or comment updates in the event log?" says that the end of a chat moves that time, and that ten idle minutes end one. The stand-in now moves it only then. The log is read to its end, and words that count back take the time of their own message.

**Test.** `TestAComplaintAfterALongSilenceInZendesksWidgetGetsItsNote`, `TestAComplaintAtTheEndOfALongChatGetsItsNote` and `TestJustNowCountsFromTheMessageThatSaysIt`. Each failed without the fix.

**Cost.** Each sweep takes one more call for every hundred tickets that were updated. A chat with no note is read again after each update.

**What failed, or is left.** An independent test of the fix found three more. I had let "Great demo just now!" date a later complaint. A complaint in unknown words was not read after a greeting, so the first message with a time now stands in. And one in a chat that never fell quiet for an hour counted as dealt with. `TestAChatIsReadWhereItGivesATimeIfItNamesNoKnownTrouble` and `TestAComplaintGetsItsNoteThoughItsChatIsNotQuietForHours` show the last two. The event `messaging_ticket.message_added` would bring such a note sooner, but it needs another subscription and can be lost, so the sweep is needed in any case.
