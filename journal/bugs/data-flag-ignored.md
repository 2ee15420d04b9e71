# `erase --data` erased the cluster of `FREEZEFRAME_URL`

**Found by** an independent test of the operator's commands.

**How it showed.** With production's URL in the shell, `erase room 7731 --data SCRATCH` erased production's room, printed nothing, and exited with 0. `settings --delete-older` shortened production's retention in the same way.

**Cause.** Each variable of the environment became a flag, and nothing could then tell it from one that was typed. The URL came first.

**Fix.** Flags that say one thing in two ways are rivals, and a typed one turns the environment off for the others. That also holds for `bench`, and for `--erasures` and `--no-erasures`.
Two flags or two variables that name different clusters are refused. So are an empty `--url` or `--data`, and `--keys` without a URL, which all fell back to whatever cluster ran on the machine.
A command that changes a cluster first asks each of its URLs which cluster it serves, refuses if they differ, and says afterwards what it did where. `status` and `erase` say if that is a trial.

An independent test of that found two more ways to name two clusters: `--data` twice, and a URL that refuses the key. Both are refused.

**Tests.** `TestAChangeReachesOnlyTheClusterThatTheCommandLineNames` and `TestATrialSaysSo`.

**Cost.** One more request to each URL, and up to 2 s if one of them hangs.

**What is left.** No metric says that a cluster is a trial. A URL that does not answer within those 2 s is not compared.
