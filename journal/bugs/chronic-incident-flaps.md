# A chronic relay's incident ended every half minute

**Found by** two independent tests, of the webhook and of what operators are told.

**How it showed.** The webhook heard `ended` and `opened` every 30 s while the fault went on. One fault was also two final incidents, and the verdicts between them named neither.

**Cause.** Each slice had to convict the relay by itself, which one that has just begun never does, and any other fails to by chance.

**Fix.** [A convicted fault goes on while its trouble does](../chronic-incidents.md).

**Test.** `TestAChronicIncidentIsOpenedOnceAndEndedOnce`, `TestAChronicFaultIsOneIncidentWhereverTheSlicesFall` and `TestTwoChronicFaultsWithCalmMinutesBetweenAreTwoIncidents`.

**Cost.** Such an incident opens up to 20 s later, and its end is told about 40 s after it.
