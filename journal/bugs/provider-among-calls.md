# A provider that filled a relay of calls was taken for that relay

**Found by** an independent test with a second simulator.

**How it showed.** An untagged provider had most of one relay's people, and failed both ways. It took 45 of 54 rooms there, and 6 of 52 elsewhere. The relay was blamed in 75 of the fleet's 2,847 verdicts.

**Cause.** The chances took it for rare that a provider takes whole rooms, and for common that a relay's fault spills over. Among calls the first is the rule, and the second needs calls that span relays.

**Fix.** A conviction of a relay that spared some is weighed again with [chances that fit its rooms' sizes](../room-sizes.md).

**Test.** `TestRecordedCases/sim-untagged-provider-in-a-fleet`, and `TestAProviderThatFillsARelayOfCallsIsNotTakenForIt`.

**Cost.** The sum over the causes is made twice for such a control, from the same likelihoods. Nothing more is read.

**What is left.** Most of this kind: `TestAProviderWithFewPeopleBesideALargeRelayIsNotTakenForIt`. The design says why.
