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
The scripts in `internal/query/testdata` hold each case with its answer.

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
