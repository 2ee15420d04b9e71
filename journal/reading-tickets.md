# Free text is settled by the room, not by the parser

Its guards for the time, the day, the zone and the room are superseded by [weighing the readings](weighing-readings.md).

## The problem

In "anna 7731 8:14pm" nothing says which word is the name. Room ids are any string, "Will" and "May" are names,
"Guest 12" has a number in it, and tickets come with prose that no list of filler words can cover. A ticket read as the
wrong person gives a confident verdict about someone else, which is worse than a refusal.

## Options

| option | why not, or why |
| --- | --- |
| Strip filler words, and look up what is left as the name | One unknown word ("grumbled", "Windows") loses the ticket. Not built |
| Take any person whose name shares a word with the ticket | "Anna Smith" becomes Anna Kowalska. Not built |
| A date library for the time | The day depends on when the person was in the room, so the parser must keep every meaning open, and a library returns one instant. Not built |
| **Send all the words to the lanes, and let each name claim a run of them** | chosen |

A name fits if it claims a run of words, and no word that looks like more of a name touches that run. A fit that claims
more words beats one that claims fewer. Presence in the room then settles two Annas, "8:14" against 20:14, 1/4 against 4/1,
and the hour that the end of summer time repeats, all in the same way: if exactly one meaning finds the person, it is that one.
The scripts in `internal/query/testdata/asks` hold each case with its answer.

## Costs

`go test ./internal/query/offline -run xxx -bench Keynote`: 60,000 viewers on 15 lanes, CPU time on a busy 32-core EPYC.

| | |
| --- | --- |
| parse | 0.07 ms |
| find a full name, first version | 2.1 ms |
| the same, with ids from the index and one string for each name part | 0.7 ms |
| near misses | 1.3 to 1.5 ms, with only 68 distinct name parts |

The first version compared each candidate's id and its own copy of its name, a cache miss each, for the 3,500 who share a
first or last name. Near misses compare every distinct part, so real names will cost more. Nearly every lane
lacks the person asked for, so a lane cannot tell when they are wanted: they get a round of their own, only after nobody fits.

## What went wrong

- A number beside a name was at first taken for more of the name, for the sake of "Guest 13". Then "Anna 7731 7732" found Anna
  only with 7731 as the room, and answered where it should have asked. Now a number counts only against a name that has one.
- "keynote" is filler, and was therefore never tried as a room. Filler words are now tried last.
- Running sample files through common variants showed that `utc` and `europe/berlin` were refused. Zones now take any case.

# Whole mails: account for every word, or ask

## The problem

Release 1.0.0 looked for a time, a day and a name with regular expressions, and ignored whatever they did not match. On 43 tickets as customers write
them it gave 18 right, 13 asked back and 12 misread, each misreading a final verdict with a reply to copy. "Thanks, Anna Kowalska" lost to "what Grace said";
"Berlin time", "Sat" and "20 minutes later" were dropped; prices and mail headers became the time.

## Options

| option | why not, or why |
| --- | --- |
| More regular expressions over the text | They cannot say what they left over, which is the whole fault. The old 15 cost 70 µs on a line, and cost grows with their number times the length. Not built |
| A language model | The binary must build with Go alone, and `diagnose` must give the cluster's reading. Not built |
| Always confirm the reading | No misreading, but every ticket takes a click, and a sheet of 5,000 takes 5,000. Not built |
| **Tokens with kinds from word files; readers mark what they use; what is left over is checked** | chosen. 25 to 45 µs for a line, 0.2 to 0.4 ms for a mail of 450 bytes, and about 0.1 s for the worst 32 KiB found, on a busy machine (`go test ./internal/query/ticketparse -bench Parse`) |

Three ideas carry it.

1. **Every time, day and name gets a role from its clause**: the trouble's, or an aside (joined, wrote, was fine; greeted, heard, talked about).
   An aside never stands in for what is missing. It is only offered.
2. **All ambiguity is a set of alternatives, and the person's stays settle it only within one mention.** "8:14", "IST" and "1/2" have several meanings, and the
   one that finds the person is right. Two *mentions* ("Thursday" and "Monday"; Anna and Bob) are never settled that way: that one does not fit
   may mean that the zone is wrong.
3. **Lanes only recall; the desk decides.** The words sent to the lanes keep 1.0.0's shape, so a rolling upgrade needs no gate. The desk picks the 64 likeliest
   words, and fits each candidate again to each phrase.

## Scores

Each set was written and labelled by a model before the reader saw it, scored once, and then became test data (`internal/query/testdata/tickets`).
The same model wrote the reader, so these flatter it: `tricky`, `hostile` and `edges`, written to break it, show by how much.

| set | 1.0.0: right, asked back, misread | first score | what had been tuned on |
| --- | --- | --- | --- |
| `varied`, 90 | 19, 35, 36 | 87, 2, **1** | the 43 of `first` |
| `tricky`, 101 | 36, 26, 39 | 84, 6, **11** | and `varied` |
| `mixed`, 72 | 38, 16, 18 | 69, 2, **1** | and `tricky` |
| `hostile`, 97 | 39, 19, 39 | 78, 5, **14** | and `mixed` |
| `everyday`, 68 | 38, 13, 17 | 56, 7, **5** | and `hostile`, and the composed tickets below |
| `edges`, 64 | 20, 4, 40 | 51, 3, **10** | and `everyday` |

So on new tickets about one in ten needs a needless question at worst, and misreadings fell from 189 in 492 to 42, but not to none: each new set found kinds that the last had not.
After the fixes none of the 535 was misread, and 10 got a needless question.

## What went wrong

- The first version had only lists of what makes a time an aside, so any verb that was not listed ("got back in at 20:30") made it the trouble's.
  That was most of the eleven. Now a time whose clause tells of something else than the trouble is asked back, known verb or not,
  and so is an unknown word beside a time that has no day ("Cumartesi 20:14") when several days fit.
- "11:14am Pacific yesterday", written when it was still that day in California and the next in Berlin, was read by the Pacific calendar.
  Nothing says whose yesterday it is, so both count.
- Joining phrases greedily loses their words' kinds: "I joined" was no joining, and "before the end" swallowed the "before" of "5 minutes before".
- Retyping every ticket in capitals, in lower case and on one line found three more misreadings, such as German "IST" as Israel's zone. That is now part of the test.
- Sets written one ticket at a time miss what happens between the parts. `TestPartsOfATicketDoNotSpoilEachOther` composes 6,000 from lists of rooms, days, times, asides and frames.
  Its first runs misread about 1 in 100: "on the 2nd everything stopped" was no date because a noun seemed to follow, "since 2019" was 20:19, and "Tom Lee was fine" made Tom the complainant of an unsigned ticket.
  The common fault was to drop a doubtful match, where it should have been kept as an aside, which forces the question.

# Leftovers: the default is a question

## The problem

Every fresh set had found misreadings, while only one ticket in twenty was asked back and one in five may be. A set written without sight of the code
(`blind`) confirmed it: 5 of 118. The reader had three separate checks for unread words, and everywhere else an unknown word was harmless by default.

## Options

| option | why not, or why |
| --- | --- |
| More words in the lists | Each set brings new ones. Done only for plain gaps, such as "y media" |
| Ask about any unknown word | Nearly every mail has one, so it fails "four in five". Not built |
| **One pass over the unused tokens notes what each may change; the person's stays then say whether it does** | chosen (`leftover.go`). Parsing takes as long as before: 35 µs a line, 0.3 ms a mail |

A leftover is dropped if it is the person's name or the room, and if its other reading gives the same span or finds nobody. So "Madrid" under a signature costs
nothing at a desk in Berlin, "London" costs a question, and an unknown day costs none in a room that met once.

Two more defaults were turned round. A time is the trouble's only if its clause tells of the trouble or of nothing. A name that no rule places
is no longer a bystander: beside a writer who tells of no trouble of their own, it is a candidate.

## Scores

Each set was model-written and model-labelled, scored once, and then fixed for and added to the tests. All but `blind` were written with the code in view,
and `indirect` and `roundabout` aim at its weak places, so the rows cannot be compared with each other. Each has right, asked back, **misread**.

| set | the reader before this work | first score, with the fixes for the rows above |
| --- | --- | --- |
| `blind`, 118 | 100, 13, **5** | the same |
| `indirect`, 111 | 89, 3, **19** | 92, 6, **13** |
| `siblings`, 105 | 86, 9, **10** | 90, 8, **7** |
| `roundabout`, 97 | 69, 4, **24** | 74, 4, **19** |
| `wording`, 93 | 80, 2, **11** | 80, 5, **8** |
| `ordinary`, 81 | 77, 3, **1** | 73, 7, **1** |
| `last`, 70 | 62, 2, **6** | 61, 5, **4** |

On the six later sets, misreadings at first sight fell from 71 to 52 in 557, and needless questions rose from 23 to 35. That is a gain of about a quarter, and not the "none" that was aimed at.
Two labels were changed after scoring, and count as misread above: a range of 55 minutes that was rightly read whole, and "when we had the substitute teacher", which is now the stated limit.
The test's bound on needless questions went from one in 32 to one in 16, on purpose.

## What went wrong

- The guess was that unknown words were the main cause. After the pass over leftovers, most misreadings were made of known words: who did what to whom
  ("one of my students lost the picture"), and what a time is said of ("I switched to my phone at 20:35"). Word lists and clauses only approximate that.
- Leftovers were compared with the name and the id as substrings, so "3" was explained by u-1893. They are now compared as whole words.
- "I joined" and "I was in" counted as the writer's own trouble, and hid the person whom the mail was about.
- Asking about every round time near the person's joining would also have refused the plain "Anna, room 7731, around 20:00". It now takes a word for a meeting.

## What it still cannot do

A day that is told only by what happened on it is read as no day, which is the latest. Nicknames and names in another script are offered, not taken.
New phrasings will still be misread, a few in a hundred. The one sure cure is to have the agent confirm each reading.

# Support: a reading needs a known shape

## The problem

Both earlier rounds listed what is suspicious, and took everything else. Each new set of hard tickets found what the lists lacked, while only one ordinary
ticket in ten was asked back needlessly, and one in five may be.

## Options

Each score is right, needless question, **misread**. All sets are model-written and model-labelled.

| option | commit | what happened |
| --- | --- | --- |
| Lists of suspicious words | f1917d0† | No misreading in 480 unseen ordinary tickets, but 7 in 160 unseen hard ones |
| Closed lists only: every word of the time's clause, and of a ticket with no day, must be a listed one | 4cf1eba† | With the old checks removed and no tuning it had 1,103, 103, **4** on the 1,210 that those were fitted to. But it asked back 20% of unseen ordinary mail, and more with each set. People have endless words for a freeze |
| **Closed lists for grammar, and an open class of nouns** | | chosen. As few questions on ordinary mail as before, and no misreading in the unseen sets |

The chosen rules ask what could be the rival reading. Another verb or a preposition can take a time from the trouble, and a noun cannot. A correction or a qualifier
needs a number, a unit or a word such as "later", and those are a closed class, so each must be accounted for. An occasion is picked out by a noun after a preposition or before a word for a meeting.
Anybody who is mentioned is a rival until a known shape clears them. The minute is evidence too: nothing is planned for 20:14, so such a time needs less support than 20:00.
The person's stays rule out a rival time or day at no cost.

The rules run after the roster has been searched (`support*.go`), so names and the room's words are known, and need no guessing. They replace the pass over leftovers,
the search for qualifiers, the rule for a time "said of something else" and three special cases for writers.

## Scores

Sets 1 to 4 and 7 to 10 were written by models that had not seen the code. Each was scored once, in this order, and then fixed for and added to the tests.

| set of 80 | lists of suspicious words | first score of the new rules | which |
| --- | --- | --- | --- |
| 1, ordinary | 74, 6, **0** | 68, 12, **0** | closed lists |
| 2, ordinary | 72, 8, **0** | 63, 17, **0** | closed lists |
| 3, ordinary | 69, 11, **0** | 64, 16, **0** | closed lists |
| 4, ordinary | 67, 13, **0** | 62, 18, **0** | closed lists |
| 7, ordinary | 72, 8, **0** | 72, 8, **0** | chosen |
| 9, hard | 58, 20, **2** | 49, 31, **0** | chosen |
| 8, ordinary | 73, 7, **0** | 72, 8, **0** | chosen |
| 10, hard | 50, 25, **5** | 45, 35, **0** | chosen |

Five more sets were written with the code in view, between those. They show what the table hides.

| set | lists of suspicious words | first score of the new rules |
| --- | --- | --- |
| `aimed`, first 107 | 40, 0, **67** | 67, 0, **40** |
| `colloquial`, 100 | 79, 21, **0** | 64, 36, **0** |
| `offhand`, 60 | 49, 11, **0** | 41, 19, **0** |
| `aimed`, 65 more | 34, 0, **31** | 44, 0, **21** |
| `dayless`, 40 | 32, 8, **0** | 30, 10, **0** |

So somebody who knows the rules can still get past them, and colourful mail costs more questions than before. Three of the aimed tickets are left out of the tests.
One is still misread: only "Brighton" and "+44" in its signature give its zone away. Asking about every foreign phone number would cost more than it saves, as most such writers in the sets mean the desk's time. Two had a doubtful label: "half an hour prior to 20:44" is rightly 20:14, and "Peter's video froze. Thanks, Anna" is Anna's by the manual.

On the first 1,210 tickets both designs misread none, and ask 43 and 44 needless questions. No bound in the tests was moved.
Parsing takes as long as before: 40 µs a line, and 0.3 to 0.4 ms a mail. The package grew from 4,400 lines to 5,500.

Of the 442 questions on tickets that have a right reading, 430 offer it, and 164 offer it first (`TestAQuestionBackOffersTheRightAnswer`).

## What went wrong

- The guess was that a whitelist would cost 15% in questions. It cost 20%, and 36% on colourful mail, until nouns were let through.
- The first version walked back from each word over the words that lead up to it, with no bound. 32 KiB of "a a a" took 58 s. Every such walk now stops after six words or a clause,
  and the slowest of 246 such texts takes 0.44 s on a busy machine.
- Letting any word stand before "froze" let "always freezes" and "in the next one it froze" through. The tests caught both.
- Longer word lists took names with them: "Ella Kowalska" was no longer found, as "ella" is Spanish. Trying every listed word as a first and a last name showed it.
  A listed word that begins a full name now loses its meaning, and 6,556 of those 8,656 tickets are read, against 5,452 before the lists grew.
- A question about the person first offered only the likely one, although the ticket named the right one too.
- Each case of five of the older functions was switched off in turn, to find those that the new rules cover. Of 46, 22 could go without failing a test, but most of those save questions or guard a wording that no test has. Two went.

# The held-out sets, letter case and phone numbers

## Blind scores

Sets 5, 6 and 11 stayed closed until the design was finished (43c9f7e†), so these are its only blind scores. They are model-written and model-labelled.
Each is right, needless question, **misread**.

| set of 80 | lists of suspicious words | the finished design | after the changes below, no longer blind |
| --- | --- | --- | --- |
| 5, ordinary | 67, 13, **0** | 70, 10, **0** | 75, 5, **0** |
| 6, ordinary | 68, 12, **0** | 67, 13, **0** | 70, 10, **0** |
| 11, hard | 46, 32, **2** | 43, 37, **0** | 45, 35, **0** |

Added to the tests, they failed twice: one ticket was misread in capitals, and 174 of 2,459 got a needless question, where the bound allows 153. No bound was moved.

## Letter case

In "COULDN'T HEAR A WORD JOSÉ GARCÍA SAID", the accents were not the cause. Said is also a surname, so its capital joined it to the name, and the verb that
made José a bystander was gone. A later "HIS" also cancelled the writer that "couldn't" implies. The kind is a capital taken for a sign of a name where it says nothing.

The test now also retypes each ticket in title case, with either half in capitals, and with decomposed accents. That found five more misreadings:
"Priya Raman Sounded Robotic" and two like it, a shouted "HUSBAND" taken for a job title, and a shouted "READING JOHN 7:37" taken for a name. Decomposed accents found none.
A listed word now joins a name only if it is written as a name is, in a text that is not all in title case.

## A zone that only the signature gives

The cost is in new needless questions, on the 640 ordinary tickets of sets 1 to 8 and on all 2,459.

| option | ordinary | all | |
| --- | --- | --- | --- |
| A calling code counts as a place: ask if its clock differs and the person was there at both times | 0 | 1 | chosen |
| 64 more towns in the list of places | 0 | 0 | chosen |
| Any unknown word with a capital in the signature may be a town, an hour east or west | 0 | 6 | not chosen |

The earlier guess, that phone numbers would cost more than they save, was wrong for these sets. But only 6 of the 640 have an international number, so real mail will pay more.
The third option passes on these figures too, but it has no second reading to compare, and the words that it asked about were "Buyer", "Payroll", "Acme" and the like, never a town.
It would ask about most signatures that name a firm, if the meeting is over an hour long. [A narrower rule](bugs/said-in-passing.md) asks about lone words, and area codes tell the zones of +1 apart.

## Needless questions

The 23 in sets 5 and 6 have about as many causes, and no common kind. Eight went with small rules and words: "the freeze came at", "..., says Anna Kowalska",
"our client meeting", a student number under a name, and sign-offs in other languages. With a few from older sets ("the 1st of the month", "my booking of 28 December",
"19,90 €"), the 2,459 tickets have 153, which is exactly the bound. Expect 14% on new ordinary mail still.

Near misses were then written for the looser rules (`neighbours.jsonl`), and three rules misread them: "the email about the freeze came at 20:50",
"no problem at all, says Tom Lee" and "Teacher Mark Jensen saw a student freeze". The first two were narrowed, and the third was taken out.
The 2,459 tickets had shown none of this, so a rule that lets more through needs near misses of its own.

† This commit is not in the repository. [Its work](README.md#commits) lies between `8c148cd` and `28747115`.
