# Ordinary tickets got too many questions back

Its guards for the time, the day, the zone and the room are superseded by [weighing the readings](../weighing-readings.md).

**How it showed.** A blind set had a needless question on 20 of 70 ordinary tickets, where one in five is allowed. None was misread.

**Cause.** There is no single one. 360 more tickets, written as desks get them, had about as many causes as questions. These came up more than once.

| kind | now |
| --- | --- |
| a chat's `:emoji:`, backticks and `[Chat 08:21]` | they are markup, and `:flag-gb:` is a flag (`markup.go`) |
| a form's `Submitted:` | it is the time of writing, unless the form was added to or counts minutes back (`filed.go`) |
| `FW:` as the first line | it is a forwarded mail, so its signer need not be in the room |
| a clause that dates one occurrence: "worst at 8:14", "first noticed", "starting at 2:20" | it is the trouble's time |
| "lagged and then died", "towards the end, at 16:50", "the 7pm class froze at 19:20" | so is this |
| a note's subject who "asked why", "contacted us" or "says it was fine and then froze" | the ticket is theirs |
| a first name that is a weekday | it is a name if the roster has it |
| Italian, Portuguese, Dutch, Polish and Russian | a plain complaint is read if every word of it is listed |

**Scores.** All sets are model-written and model-labelled, and those below with the code in view. Each was scored before it was fitted to.
A time such as "10:35" in a room that is open all day counts as a needless question here, though it does have two meanings.

| set | questions before | with the fixes made until then |
| --- | --- | --- |
| 60 | 18 | 15 |
| 60 more | 13 | 9 |
| 50 more | 7 | 7 |

**What went wrong.** The old sets caught two of the new words: "most recent" hid "recent", and "asking" made "I am asking about Sunday" harmless.
A hundred near misses, written for the looser rules, found 13 more misreadings, so "Ticket created:", "has asked" and "had to leave because" were taken out again.
They also found older ones, now mended: "she called at 19:20 about a freeze", "Mark says I froze", and "yesterday" above a form's date.

The next blind set had 17 questions in 100 ordinary tickets, and no misreading there or in 30 hard ones. Aimed at these changes, a further set then found one new misreading,
"it froze in the class, which started at 20:05", and three old ones: a lone "Friday Okon" as the day, `Submitted: yesterday`, and a state named in passing. These now ask.

**Tests.** `TestTicketsAsDesksGetThemAreReadWithFewQuestions`.

**Left.** "Tom Lee's audio dropped" with no signature is still asked about, as a viewer who heard him writes the same.
