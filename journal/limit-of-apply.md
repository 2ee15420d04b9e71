# How far Apply is from its limit

## The problem

Among 1.5 million, three nodes of 5 cores spend 2.8 cores on applying, which is 0.65 µs for each report on each copy. The aim was twice the limit. **It is missed:** applying takes 2 to 6% less than it did, and is four to five times the limit.

## The limit

This is an estimate from counts. A message of the standard mix has 7.8 reports, in 17 bytes each of the log and 24 once they are decompressed. A run has 9.5 rows, 1.8 whole heads, and 39 columns of which 13.5 vary.

| for each report | ns |
| --- | --- |
| a message touches about 27 cache lines, of its lane, session, layout, arena and votes. Ten such waits overlap, at 130 ns each | 45 |
| decompressing and checking 24 bytes, at about 1 ns each | 25 |
| placing it, its vote and its ledger, at some 40 instructions | 15 |
| the limit | **85** |

## Method

A patched node wrote every entry that it applied to a file, as in [the last attempt](cost-of-a-report.md#method). A throwaway test applied that log to fresh shards, and timed each `Apply` by its thread's CPU clock.
It hashed all results, and each seal's stretches, lanes' states, blocks of votes and notes of trouble. Those were the same before and after, on both logs.

The machine was at a load of 60 to 200. Two cores differed by 15% at one time, and one core by 50% within a minute. So the two versions ran at once **on one core**, three times.

| ns a report | before | after | of which ticks, before | after |
| --- | --- | --- | --- | --- |
| the standard mix of 300,000, seed 21 | 389, 376, 374 | 366, 360, 365 | 48, 48, 47 | 36, 36, 36 |
| a storm among 150,000, seed 22 | 380, 412, 370 | 374, 400, 354 | 42, 46, 41 | 37, 41, 36 |

I read profiles of both logs, so neither is a new seed. The peak's own profile has the same shape as theirs.

## Each change

| change | gain by itself |
| --- | --- |
| A tick caps the frontiers only if one is ahead of the time. It first asks the session that last held the watermark, and reads no other while that one still does | A quarter of the ticks' cost in the mix, and an eighth in the storm. A lane takes 16 bytes more |
| Small numbers are decoded eight at a time, a run's steps in a loop of their own, and only the last of a run's plain rows sets the session's tip. Asking for a page of votes no longer waits for it, as the check for nil had done | Together 0 to 3% of saving, which is at the edge of the noise. They were not measured apart |

## Wrong guesses, and what was not built

- **I expected a quarter from the decoder and the loops over a run.** By my count a message takes some 6,000 instructions, in thirty places, and these changes remove about 300.
- **Casting all of a run's plain votes before its marks** gave the same hashes, and no gain that showed. I took it out, as late votes and marks take serial numbers in turn, and an old log might have replayed differently.
- **The gateway could send each run's times ready made.** That would spare a copy about a quarter of its work on three runs of four, and cost the gateway a third of the gain. A copy would have to trust bytes that its seal decodes later, which [packed runs](packed-runs.md#three-designs) were made to avoid.
- **No S2 for runs.** Decoding is 5% of applying, but the log would grow by 38%, and each byte is encrypted, sent and written three times.

## What stands in the way

The profile is flat. In the mix, decoding runs takes 14%, troubled reports and marks 9%, prefetching 8%, ticks 8%, registrations 6%, S2 5%, adding up votes 5% and placing rows 5%. No function has over 8% by itself.
So a factor needs fewer copies that apply, or longer runs. The first has [its price](packed-runs.md#three-designs) in failovers, and the second in tickets that wait for gathered reports.
