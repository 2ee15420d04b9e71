# The size of 5.0.0

## The problem

The product was to grow by under 5% from 4.0.0, and it grew by 15%. **That target is missed.**
These are the lines of Go outside tests, `test/` and `bench/`, with comments.

| part | 4.0.0 | 1a2110f4 | growth |
| --- | --- | --- | --- |
| `diagnosis` | 24,966 | 33,669 | 8,703 |
| `query` | 14,213 | 17,732 | 3,519 |
| `cluster` | 35,107 | 37,869 | 2,762 |
| `lane` | 19,153 | 21,711 | 2,558 |
| `tools`: the simulator, the benchmark and the grader | 12,334 | 14,642 | 2,308 |
| `server` | 12,662 | 13,958 | 1,296 |
| all others | 30,440 | 31,779 | 1,339 |
| all | 148,875 | 171,360 | 22,485 |

We guessed that much of the growth was in the simulator and the benchmark. They have a tenth of it, and the rest alone grew by 14.8%.
Over half is in judging tickets and reading them. The packages that grew most are `rules` (2,517), `query` (2,460), `episode` (1,653), the new `observation` (1,335), `relayvote` (1,116), `ticketparse` (1,006) and `fanout` (968).
`timeline/release4` has 574 lines that can go once no upgrade starts from 4.0.0.

## What could be deleted

As [before](splitting-the-shard.md), we guessed that the redesigns had left much behind, and were wrong.

| search | found |
| --- | --- |
| `deadcode -test` and `unused` | nothing in the product |
| `deadcode` without the tests | the tests' helper packages, and two short methods that tests call |
| a search by types for names that nothing uses and fields that nothing reads | `Episode.OfMinority` and `Harm.Delayed`, which went, and a few accessors for tests, which stay |
| runs of five equal lines, and functions with like syntax trees | nine handlers that call one method of a shard's copy, and two ways to join spans. Each is now written once. |

That removed 66 lines. These searches cannot find code that runs and is not needed.
`Totals.AddRoom` and `RemoveRoom` stay apart, as one loop for both would put a call or a branch into the sums of every second.

## The router and the shard

`fanout.Router` had 135 methods in 4.0.0 and 151 at 1a2110f4. It has 103, now that `Registrar`, `Erasures` and `Backups` are types of their own. That cost 43 lines.
They stay in the package. In packages of their own they would need the router's proposals, hedged reads, streams and search for a home to be exported.

`Shard` had 287 methods and has 308. **It was not split further.** We listed what each file's methods use of the shard.
Nearly all need its log time, its counters or its lock for readers. Only the purge and the work on the archive have state that is wholly their own, and they are six methods.

## Conditions

A condition's terms are what `&&` and `||` join. The product had 541 conditions of five terms or more, and 36 of nine or more, up to 17. It now has 498 and one, in `phasesOf`.
The names and their reasons cost 271 lines.

A fact of the rules may ask for further evidence, so it must not be read sooner than before. There, a part is a function or an early return, and not a variable that is computed ahead.
For the parser, each function that changed was called at every token of 5,575 tickets and of 40,000 random splices of them, before and after. All results were the same.
So was the output of `grade` for eight kinds on three new seeds, which is 139 tickets.

## Words

Ten unexported types took names of their own. Among the unexported ones, `mark` and `finding` are now only the rules', and none is called `reading` or `sheet`.
The exported types of those names stay, as their callers always write the package before them.
