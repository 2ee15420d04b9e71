# A plain mail was asked back for its first line

**Found by** an independent test of the ticket reader's fixes, before their release.

**How it showed.** "Hope all is well.", "Hej!" or "[EXTERNAL]" above a signed complaint brought a question, in 25 of 41 openings. So did "PS: sound too." below it.

**Cause.** Any short first line with no listed word was taken for a second voice.

**Fix.** The line must take up somebody else's words. A postscript, or a "too" of picture or sound, is the writer's own. More sign-offs are known. See [plain-forms](../plain-forms.md#a-second-voice).

**Test.** `TestWordsAroundAPastedComplaintGetNoVerdictOnItsWriter`.

**Cost.** A remark in unlisted words gets the first writer's verdict, as in 5.0.0. "I also have a problem." and "Have a nice day, Tom" are still asked back, as they can be read both ways. `diagnose` on 60 tickets takes 0.45 and 0.46 s of CPU, and 0.47 s in 5.0.0.
