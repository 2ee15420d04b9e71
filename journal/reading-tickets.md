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
None of the 535 is misread now, and 10 get a needless question.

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

## What it still cannot do

A day that is named in words that no list has, and not next to the time ("the day my son was ill, it froze at 20:14"), is read as no day, which is the latest.
Nicknames and names in another script are offered, not taken.
