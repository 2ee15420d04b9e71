# Coverage that does not grow with a lane

## The problem

Every verdict says how many reports of its span are saved, how many are owed, and who is awaited. With gathering nearly every session owes some, and [each ticket went through them all](ticket-cpu.md). A room of a million asks 123 lanes 1,667 times a second.

## The options for debts

| way | why not, or why |
| --- | --- |
| Keep each answer until the lane changes | Spans differ by the millisecond, and a lane changes about 20 times a second |
| Sort the sessions once for each change | Sorting 8,192 costs more than the 80 tickets between two changes may |
| Keep totals as reports are saved | All three copies of every lane would pay, and few lanes are ever asked |
| **Set a bit as a report is saved, and have the next question move those sessions in the totals** | Saving pays one load of a pointer in a lane that nobody asks |

The totals are a calendar of the last 16 s and the next 4, with the owed reports that end in each millisecond. It is made anew every 4 s and dropped at each seal.
A calendar that reached back to the stragglers would have taken five times the memory, so those 2% stay in a plain list, in order of id so that the first few can be named. That list is most of what a question now costs: `BenchmarkCountDebts` gives 0.7 µs for a full lane.

## What each change gained

`bench/peers --only storm --viewers 30000 --storm-rate 1300`, from its profile, on a busy machine and with cold caches. Its hash of all coverage and sentences stayed the same throughout.

| part, µs for each lane and ticket | before | after |
| --- | --- | --- |
| steady sessions' debts | 18 | 1 |
| an open second's reports, which are now counted by the millisecond once they are over 512 | 8 | 2 |
| sealed reports, from running totals that a storm shares until the next seal | 7 | 2 |

Naming the awaited took 14 µs. A lane now stops at the first id that cannot beat the five of the lanes before it, which gains little with these five lanes and more with 41 on a node. The watermark is kept between changes too.

## A wrong guess

I took the sessions that are not steady to be a handful. In the profile of a real million they were half of the debts' cost. A straggler who has joined has no report at all for a minute, and those are now steady too.

## What is left

In one overloaded run of a million, which served 310 tickets a second, all of coverage took about 6.6 µs for each lane and ticket. Of that, 2.4 keep the windows and the calendar current, and do not grow with the tickets. So the aim of one or two is missed.
Sessions that crashed stay in the plain list for good, at about 4 ns each. A span of 1,001 to 1,099 ms, and one that began over eight minutes ago, take the slower ways.
