# Free text is settled by the room, not by the parser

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
