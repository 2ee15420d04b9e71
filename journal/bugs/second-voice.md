# Words around a pasted complaint, or thanks to an agent, got another person's verdict

**Found by** an independent test of what agents are told.

**How it showed.** "+1" or "Moi aussi" above Anna's text got Anna's verdict. "Thanks for your help, Ingrid" got the all-clear of the viewer Ingrid.

**Cause.** Agreement was a list of English words, and a name counted as the reader's only if it was also greeted.

**Fix.** An opening line that takes up somebody else's words puts the names below it in doubt. So is a first name that is part of a closing sentence. See [plain-forms](../plain-forms.md).

**Test.** `TestWordsAroundAPastedComplaintGetNoVerdictOnItsWriter` and `TestANameInAClosingSentenceMayBeTheAgents`.

**Cost.** No more questions on the labelled tickets. "Thanks for your help, Anna" is asked back also when Anna wrote it.
