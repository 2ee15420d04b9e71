# Unknown places, parts of zones and a sheet's other people were passed over

Its guards for the time, the day, the zone and the room are superseded by [weighing the readings](../weighing-readings.md).

**How it showed.** An experiment got a final "No episode" on the wrong hour, day or person.

| ticket or sheet | cause | now |
| --- | --- | --- |
| `My video froze at 2:14pm. I am in Ohio` | beside the writer's own trouble, any unknown word with a capital counted as a bystander's name | not where a place would stand |
| `Mountain View time`, `East European time`, `CET +1`, `EST (Sydney)` | a listed word gave its zone whatever stood beside it | an unknown word, a point of the compass or a number there is asked about, and a known place is weighed as a sign |
| `Georgia time` | it was listed as Tbilisi | it is not listed |
| `Student name`, `User ID`, `When did it happen?`, a date in a footer | the headings were matched whole | the run stops at them |
| `EST` in a column of zones | the IANA database has it as a fixed offset | it is New York's |
| `Created (ET)` | only three letters were taken for a zone | it is checked against `--tz` |

**Tests.** `passing/zones_in_part.jsonl` in `TestNoZoneOrLengthIsReadInPart`, and `TestASheetStopsAtWhatMayChangeThePersonOrTheDay`.

**Cost.** Of the experiment's 806 wordings of zones, 57 were misread and 650 asked back. Now 711 are asked back, and "my time" and "local time" are read in `tz`.
A sheet with Customer beside Requester needs `--column name=` once. A column of ages, such as `2d`, is still passed over.

**`--tz EST` in summer.** An experiment's sheet got a final "No episode" an hour off, as only a cell's `EST` had summer time. Now `--tz` is read as a cell is, and a time of writing that depends on the reading is refused, with both zones named (`TestASheetInESTHasSummerTimeOrAsks`). The same holds for `MST` and `GMT`.

## Headings in a wrapping

**How it showed.** An experiment got a final "No episode" on the requester beside `Student Name (required)`, and a verdict six hours off under `Created - New York`. A first fix mended those wordings. Variants written for its tests, such as `User (if not you)` and `ET created`, were still passed over.

**Cause.** Headings of people were matched whole or by their brackets, and a zone counted only in brackets or at a heading's end.

**Fix.** A heading is also matched without a form's words and remarks. An offset, a zone's word or a place anywhere in the heading of `at` must agree with `--tz`. `Participants` with only counts no longer stops the run, nor does Jira's `Creator Id`, whose ids were taken for times.

**Test.** `TestASheetStopsAtWhatMayChangeThePersonOrTheDay`.

**Failed tries.** Dropping all that follows a colon would stop at `Contact: Account`, and a person's word anywhere at `Reviewer name`. Taking any small number for a count would pass over ids under `User`, so the heading must be a plural.

**Cost.** The words for people are still a list. Ids of up to five digits under `Users` pass for counts.
