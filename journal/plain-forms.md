# Know the plain forms, and doubt the rest

## The problem

Each fresh set of tickets found a wording that a word list lacked: "Ditto" for "Me too", "stuck in the waiting room" for a freeze. A miss gave another person's verdict or a false all-clear.
People have endless ways to agree, to thank and to complain, and few ways to open a mail, to sign it, and to say that the picture stopped. So the lists should be of the latter.
The measure of the cost is the 5,575 model-labelled tickets in `internal/query/testdata/tickets`, read before and after.

## A second voice

| option | needless questions added | |
| --- | --- | --- |
| More words for "too" | none | "Seconded" and "What she said" would be the next misses |
| Doubt any short first sentence that is no greeting, heading or name | 44 | "Very disappointed.", "Evening!" and "ugh." open real tickets |
| Doubt only such words on lines of their own above the complaint, and use the known words within a line | none, but 25 of a tester's 41 plain openings | chosen at first |
| Doubt those lines only if they take up another's words: "too", "the same", "so did", "count me in", an arrow | 2 of the 41 | chosen |

The guess that mails open in few ways was wrong, and the labelled tickets hid that, as none of them showed it. "Seconded!" and "Very disappointed." have the same structure, so only words can part them.
Those that point to another's text are the smaller class, and are listed for some fifteen languages. "Story of my life." is a miss.

A remark that runs on in the same line is still known only by its words, and so is one of over twelve words.
A first name in the closing is a signature if it stands alone, after the sign-off or after the complaint. Inside any other sentence it is asked back, whatever that sentence says.

## A follow-up

The words of a newer mail cannot say whether it is about a new trouble, but the reports can. Unless it only asks for news, the hours since the quoted time are judged, and a new episode brings a question. This needs no word for "again" in any language.

## A freeze

The first try accepted a word such as "stuck" only if the words on both sides were of known kinds. That changed the complaints of about 70 labelled tickets, and most were plain freezes: "a brief freeze", "lagged like mad". Adjectives and adverbs are an open class too.
What is closed is the grammar that leads elsewhere: a subject after "the" or "my" that is not the call, an object, and "to", "of", "in" or "on" before another thing. That leaves about 20 freezes with a needless `other`.

It still misses. Of 23 wordings that were written after the rule, eight got an all-clear. Six were mended. "Se quedó congelado el chat" and "the host dropped the video from the agenda" were not, and are not in the tests.
So the all-clear itself now says which time was looked at and that only lost picture and sound were sought, and stays true when the reader is wrong.

## What it costs

User CPU seconds of `diagnose`, three runs each in turn, on a busy machine. The second build also had the other changes of that hour.

| input | before | after |
| --- | --- | --- |
| 2,673 tickets in free text | 10.3, 8.6, 8.4 | 9.6, 8.0, 8.4 |
| 401 exact tickets on small rooms, with their recording | 7.1, 7.4, 7.8 | 7.5, 8.3, 8.3 |
| 6 tickets on a room of 6,000, with its recording | 5.7, 5.2, 5.7 | 6.2, 6.0, 5.7 |

Reading the recording is most of the last two, so they bound the cost and do not show it. A healthy person's ticket takes no more rounds than before.
