# What a reading leaves unused

## The problem

The reader picked the likeliest person, day and time, and dropped the rest of the text unless a rule knew it to be suspicious. So "Tobias van der Meer" became
the only Tobias in the room, and "las ocho y cuarenta" became eight o'clock. Episodes catch many such mistakes in the time, but none in the person,
and none for somebody whose line was bad throughout.

## The design

The reading is now checked against what it leaves unused. How that is settled depends on what evidence can tell.

| left unused | what happens | why |
| --- | --- | --- |
| a name that may be the complainant's | a question | episodes never choose the person |
| a day or a time with nothing else that it could be of, a date in a file's name, a number beside a whole hour | a doubt, which one episode can settle | the text points to a second reading |
| any other day or time | its reading is judged too, and a second episode brings a question | "my sister visited on Friday" should cost nothing |
| any other word beyond a plain complaint | the spans beside the reading are judged, and a question follows if most have an episode | there is no second reading to compare |

Before a ticket with a word left over, or with no day, is told "no episode", its day and its zone are also changed together, as far as the bound of 48 readings allows.

Asking about every word that is left over would ask back 57% of the tickets that must be answered. The last row charges that only to people who had trouble throughout.

## Scores

All sets are model-written and model-labelled, by the model that changed the reader. Each was scored before the reader was fitted to it, with `diagnose` on a recording
that has no episodes. The hard sets aim at the kinds of mistake above, so they are no sample of real mail.

| set | written | the reader before | the new one, at first sight |
| --- | --- | --- | --- |
| 25, 30 ordinary | before any change | 0 asked back, 0 misread | |
| 25, 50 hard | before any change | 18 misread | |
| 26, 30 ordinary | after the first version | 1 asked back, 0 misread | 1 asked back, 0 misread |
| 26, 45 hard | after the first version | 17 misread | 11 misread |
| 27, 25 ordinary | after the mends for 26 | 1 asked back, 0 misread | 1 asked back, 0 misread |
| 27, 28 hard | after the mends for 26 | 11 misread | 6 misread |
| 28, 20 hard | after the mends for 27 | 10 misread | 2 misread |

None of these is misread now. But each hard set found something new, so the next will too.

These are the 4,901 older tickets, of which 2,622 must be answered. Each cell has the figure before, and then after.

| episodes | misread | needless questions |
| --- | --- | --- |
| in every reading | 139, 0 | 467, 1,504 |
| in none | 159, 106 | 222, 233 |
| in the one that is meant | 0, 0 | 115, 114 |

The last row leaves out the tickets that do not say enough, as they mean no episode.

## Cost

A mail that finds its episode and has a word left over costs two more verdicts, or four if one of those has an episode. That is about four mails in ten. One that ends in "no episode" reaches the bound more often. The plain form costs nothing more.

## What went wrong

- The first rules for names looked only at the word after a first name. Set 27 put the surname before it and apart from it. Looking for any name that fits nobody covers those, and cost no question.
- The controls were sought in a person's latest twelve hours, so a morning ticket from an all-day room had none, and passed.
- A word after a full name was taken for a firm's. In a form that has lost its line breaks, it is the next field's label.

## What a reading assumes

That left 106 tickets with "no episode" under another reading than was meant. All but three have a word left over, but a question for each such word would go to 1,445 of the 2,707 tickets that must be answered.

A reading assumes what the text was not seen to say: the latest day, the ticket's zone, and that the time and the room are the trouble's. So a word matters only if it stands where such a part would be said, and the person's stays offer a rival.

| assumed | in doubt by an unexplained word that stands | the rival |
| --- | --- | --- |
| the latest day | beside the time, or in a clause that says when something was | a stay at that time on another day |
| the ticket's zone | after the time, or as an address or a national phone number | a stay at that time in another zone |
| the room | in a sentence on the room that does not tell of the trouble, or between it and the trouble's subject | another room at that time |
| that the time is the trouble's | between the trouble and the time | none is needed |

One episode settles each of these, so they cost no question for somebody who had the trouble that they report. Each cell below has the figure before, and then after, with no episode.

| tickets | misread | needless questions |
| --- | --- | --- |
| the 5,143 older ones | 106, 48 | 235, 255 |
| set 29, 38 hard, written before the change | 13, 3 | |
| set 30, 24 hard, at first sight | 12, 4 | |
| set 30, 16 ordinary, at first sight | 0, 0 | 0, 1 |

Set 30 was written just after the change and aims at the same kinds, so it flatters the reader.

Coarser places were tried first. Any word beyond a plain complaint in the time's clause caught 21 for 206 questions, and any in its sentence 43 for 892. Any word at all in a ticket with no day caught 11 for 147.

## What is left

[A later fix](bugs/plain-tickets-asked-back.md) left 45 of the 48. Many of them tell of a second event in words that are each known, as in "I finally got the picture again at 20:30". The tests allow no more questions of the fresh sets.
[The next design](whose-ticket.md) left 39, and has each answer list the person's other episodes.

## Complaints in unlisted words

A ticket with no listed phrase shows "Not measured" in place of an all-clear, and a second complaint with no word for a trouble was missed. Two rules now go by the kinds of words that the reader knows, where the lists go by phrases.
A verb of stopping or losing, beside the picture or the room, is a freeze. A further clause that says how the picture or the sound was, in an unknown word, is another complaint.

Of 1,859 labelled tickets that are answered with no episode, 444 showed "Not measured" before and 392 do now. The second rule added one of those.
Of 32 lines that I wrote just before the rules, and so with them in mind, 20 were misjudged before and 4 are now. Many of the 392 are idioms ("a write-off"), black screens, or asides such as "as discussed on the phone", which no list tells from "it just spins when I click join".

The first rule at first asked only that both words be in one clause. Of 60 lines that were written to break it, 13 then got an all-clear that they had not had, such as "the video quality dropped" and "I lost the link to the stream".
It now also asks that the picture itself be what stopped or was lost, which mends 10 of them. The labelled tickets were not counted again.

## What "no episode" needs

23 tickets were left. Every earlier doubt also costs a ticket that has its episode, since it makes each rival reading need a clear finding. `all_clear.go` has doubts that count only if no reading has an episode, so they cannot add a question there.
The table counts the needless questions among 2,554 labelled tickets that must be answered, with no episode anywhere.

| the reader | of the 23, misread | questions |
| --- | --- | --- |
| before | 23 | 276 |
| any further day or time with a stay, any word for a position, any sign of a place abroad, any day from a sentence that is no plain complaint | 5 | 328 |
| each of those narrowed, and five more words in the lists (chosen) | 0 | 276 |

The broad form asked about "Have a nice weekend!" and "Loved Sunday's class", which are plain mails. The narrow one is fitted to the 23, so it proves little of the next wording.
Of 12 variants that were written afterwards, the old reader answered 3 and the new one 1: "Fischer Sdn Bhd", as it does not know that legal form.
No list will have them all. So the reply to a mail with no episode now says which time was read, where it said only "at that time".
