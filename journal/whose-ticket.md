# Whose ticket it is

## The problem

An independent test got another person's final verdict for "Thanks, Kate" above "Katherine Brown", for "Me too!" above a quotation, for an agent's name in a chat, and for a motto's author.
The reader took the likeliest name unless some rule knew better, and each round of new rules had bred new misreadings. No episode can show up a wrong person, as the other may have had one too.

## The design

The default is now to ask. A person is taken only if both of these hold.

1. **The writer's own words name them.** If the trouble is told in a quoted mail, the newest mail must be signed by the same person. A speaker's label, another speaker's turn and a motto's author do not count.
2. **Nothing else in the text fits another person in the room**, with three exceptions below.

So the reader no longer needs to know whether a mail is forwarded, whether its forwarder joins in, or what stands below a signature. Those rules are gone.
The rules on how a name stands remain. They order the choices, and they catch the ticket whose only name is somebody else's, as in "the call with Tobias froze".
The package still grew by some 300 lines, for chats, ids, open spans and the list of other episodes.

## How strict the second rule is

About 2,950 of the labelled tickets must be answered. The table counts the needless questions when the person has the episode that they mean. All sets are model-written and model-labelled.

| who is passed over | questions |
| --- | --- |
| the old reader | 115 |
| nobody | 279 |
| the host | 242 |
| whoever is greeted | 257 |
| both | 210 |
| both, and those beside the own trouble of a writer who gives their name (chosen) | 174 |

The middle rows but the last include about 14 questions from a slip of mine with respelled names such as Mueller.
The strictest rule asks about "Mark's picture froze for me. Tom Lee", which is the plainest complaint that there is. It also failed the tests' bounds on questions.
The third exception risks little. It applies only if the writer has given their name and said "my video", and then a name in the prose cannot make the ticket anybody else's.
My first form of it let through "I show up as Will Amadi", so it holds only for a name that has no trouble or account of its own.

Of the 59 more questions, 20 are on chats and forwards, whose labels now allow one, and 39 on tickets that name two people in the room.
No ticket that names one person in its writer's words is newly asked back, but one signed "Taro (田中 太郎)".

I tried two more deletions, and put both back. The rules for somebody who was fine or was speaking still save about ten questions, on words such as "her slides" that fit nobody.
Judging the others whom a ticket names, before it gets "no episode", is the safety net for the three exceptions.

## Fresh tickets

Each set was written before it was run, by the model that had read the reader's code, and aims at these kinds. So they are no sample of real mail.

| set | the old reader | the new one, at first sight | now |
| --- | --- | --- | --- |
| 31, 125 tickets, written before the change | 20 misread | 8 | 0 |
| 32, 89 tickets, written after the mends for 31 | 23 | 13 | 0 |

Set 32 found labels without a colon, quotations in other languages, and senders such as "Tom Lee on behalf of Rita Holt". A third set would find more.

## Lost lines, and HTML

The design leans on lines, and an independent test took them away. Of the 214 tickets in sets 31 and 32, 13 got another person's verdict on one line, 9 with `<br>` for their breaks, and 24 with a `<p>` on each line.

- **The text gets its lines back first** (`lines.go`). HTML goes through a tokenizer, a `blockquote` becomes a quotation, and `\n` becomes a break. A text with no break is cut at the marks that only a line begins or ends with.
- **A name must be tied to the complaint.** Listing the ways in which chats mark a speaker had failed twice. So a name that the writer does not give as theirs counts as a speaker's if a greeting or an offer of help follows it, or if it is the subject of a notice such as "Tom is typing".
- **A name inside a longer one is asked back**, also with the further word in front, as in "Sekretariat Tom Lee".

The test then wrote two more sets. The table counts the tickets that get another person's verdict, as written and on one line.

| set | 4.0.0 | before these changes | at first sight | now |
| --- | --- | --- | --- | --- |
| 33, 79 tickets, written before the changes | 12, not run | 4, 15 | | 0, 1 |
| 34, 54 tickets, written after the mends for 33 | 12, 12 | 8, 10 | 8, 9 | 1, 3 |

So the mends for one set did next to nothing for the next, and a fifth set would find more. Over half of each set is aimed at the reader.
The four that were left are not in the files. One is a greeting, "Anna," which on one line is the plain form.
The other three are now asked back: a quotation with another mark than `>`, a label with a verb ("Ingrid replied:"), and the partner in "your chat with Ingrid". Of 11 variants that I then wrote, 3 were misread at first sight. Two needed more marks, and one the rule that a name which opens several sentences of a single line is a speaker's. None of this cost a question on the labelled tickets.

On the labelled tickets, with the episode that they mean, the needless questions went from 156 to 153 as written, and from 220 to 224 on one line. These wider rules were tried, and cost too much:

| rule | new questions |
| --- | --- |
| on one line, any unknown word after a signer's name makes it a longer name | about 25, on jobs, firms and streets |
| on one line, a dash after any sentence credits a motto | 6, such as "Not great. - Grace Okafor" |
| a name in a sentence with no trouble, room or time is a speaker's | 9, such as "Logged for Jürgen Weiß. Symptom: ..." |
| a link's hidden address is read as text | 1, as the links of a signature then count as the complaint |

## Days, spans and ids

- **A newer mail's day.** The quoted mail's time was sought only up to that mail's date, so a later day had no reading. A rival reading on the new day would not do: if the new trouble was at another hour, the old episode would win. The newest mail with a time or a day is now the one that is read.
- **"Day 2"** is a day that cannot be worked out, and one episode settles it.
- **"Until 19:30"** reaches back to the start of the stay, as "since" reaches forward.
- **Ids.** A word that its marks cut up is looked up as an id first, and the ticket is read again if it is one. Trying that only after a refusal would be cheaper, but `user:4411` may then find the person `4411`.

## Episodes at other times

Reading an hour of one person's reports took 6 ms, against 0.6 to 0.8 ms for a plain ticket. So the windows nominate the times, and reports are read only there.

| tickets | CPU before | after |
| --- | --- | --- |
| a plain line on a healthy hour, in memory | 0.55 to 0.70 ms | 0.61 to 0.63 ms |
| 400 mails on `four-days`, with `diagnose` | 0.90 to 1.04 s | 0.91 to 0.96 s |
| 185 mails on `week`, where each person has about 13 episodes | 0.41 to 0.48 s | 0.45 to 0.47 s |
| a storm on 20,000 viewers, a third in free text, for each ticket | 4.9 to 5.7 ms | 6.1 to 6.9 ms |

Each is three alternate runs on a busy machine. In the storm, seven free-text tickets in ten have another episode to confirm, and all tickets together allocate 10% more.
I guessed that those were the judged episode's own edges, and left such signs out. That saved 5 rounds of 347, so it was undone. Windows that must be read from a cold disk were not measured.

- The first form searched one span around the reading. In a room that is open ten hours a day, that never reached the day before. The stays are now ranked by the time of day and the number of days apart.
- The list first depended on which lanes rested, as the plain form does not learn of stays in those. Waking them would undo [their gain](resting-lanes.md), so in a room of several lanes it searches only the stay that was read.
- Blocks that only the archive holds are passed over, or each ticket would fetch hours of them.

## What is left

Of the 5,229 older tickets, 25 still get "no episode" under another time, zone or room than was meant if the person had none anywhere, against 50 before this design and 39 just after it. They have the label `agreeing`.
That answer is then true of the time that was meant too, and with an episode at that time none of them is misread. Asking about all would take [hundreds of questions](unused-words.md#what-a-reading-assumes). [Doubts that count only without an episode](unused-words.md#what-no-episode-needs) took the rest.

The last 14 went with narrow doubts, which were fitted to them and cost no question: a noun that owns the time ("the 8pm group"), a habit ("most nights"), a title in place of a room, a town that the gazetteer has on another continent, and a room that the text sets apart from the trouble.
Doubting every unexplained word beside a time outside the trouble's clause caught one more, for 9 questions. Doubting every town in a signature caught none, for one. Half of the 25 turn on a zone that only an address, a firm or a phone number hints at.
