# A ticket read all the reports of a session that invents tracks

**How it showed.** CI failed in `TestStoredReportsOfInventedTracksCostAQuestionLittleMemory`: a timeline took 258 MiB, against a limit of 200. Run alone, it failed four times in five.

**Cause.** A new rule on brief losses reads a sample of the viewers who were hit. The flooder was one of them, and its reports took 125 MiB. Older rules that take the sample had the same fault, which no test reached.

**Fix.** A session that lost more streams at one instant than a witness may have is not sampled.

**Test.** That one, unchanged.

**Cost.** None for a real client, which has at most 256 tracks.
