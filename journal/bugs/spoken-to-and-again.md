# An agent who was spoken to was taken for the customer, and "again" got the time before

**Found by** an independent test of the ticket reader's fixes, before their release.

**How it showed.** "Over to you, Ingrid." and "Ingrid, as you asked" got the viewer Ingrid's all-clear. "Frozen again, just like yesterday at 20:07" got yesterday's verdict.

**Cause.** A closing name was doubted only in a text with an "I", and an opening one never. A recurrence was sought only in the newer mails of a thread.

**Fix.** A first name after a closing sentence's comma, right after "thank you", or before a clause with "you" is asked back. So is a text whose only time follows "like" after "again", or comes before "now" and "again".

**Test.** `TestANameThatIsSpokenToIsNotTheCustomers` and `TestTheTimeOfAnEarlierTroubleIsNotThatOfItsRecurrence`. What is still misread is marked in `ask_known_bugs_test.go`.

**Cost.** The tester's 50 plain tickets are all answered, and none of the 50 aimed ones is misread, of which 5.0.0 got 20 wrong.
