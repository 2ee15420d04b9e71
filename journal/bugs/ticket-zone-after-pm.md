# "2:14 p.m. ET" and "1 day 13 hours ago" were read in part

**How it showed.** An experiment got a final verdict on another time, with no question.

| ticket | cause | now |
| --- | --- | --- |
| `2:14 p.m. ET` | the last dot ended the sentence, so the zone stood apart | a zone's name after "p.m." belongs to it |
| `All times ET`, `I'm on ET` | two letters away from a time were passed over | they are a hint, as they may be initials or a state. The stays decide, or a question |
| `UTC+5.5` | it matched no form of a zone | it is asked about |
| `1 day 13 hours ago`, `1500 minutes ago` | the end of the length was read alone | it is asked about |
| `am So.`, `day b4 yesterday` | the words were unknown | they are read |

A second experiment showed that the first fix read "2:14 p.m. CT scan slides" as Chicago. A zone that runs on into other words is now only a hint. `E.T.` and `UTC +5.5` are asked about.

**Test.** `TestNoZoneOrLengthIsReadInPart`.

**Cost.** No set of tickets has more needless questions.
