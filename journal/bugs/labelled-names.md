# A form's other people were taken for the complainant

**How it showed.** `Who can confirm it: Tom Lee` gave a verdict on Tom Lee. Of 120 model-written tickets (`unseen15`), made without sight of the reader, two more were misread:
"the outage was on Monday at 18:30, but mine was on Sunday", and "fine from 19:00 to 20:30, and five minutes later it froze". Of 103 rewordings of those three, 66 were.

**Cause.** A name after a colon was the subject unless its label was listed as somebody else's. A second day counted as explained by any word in its clause. A length counted from the start of a range.

**Fix.** The labels of the complainant are listed, and a name under any other is asked about (`fields.go`). A day whose clause has only the meeting, "mine" or "the same" is a second day.
A length after a range, or after a length with two starts, is asked back. So is a room that is only said to be other people's.

**Test.** `TestNoTicketIsMisreadInFormsAndComparisons`.

**Cost.** A form with an unusual label for the customer gets a question. The older tickets need 155 needless questions, where they needed 156.
