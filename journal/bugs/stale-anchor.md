# An anchor that a vouch had overruled was handed back

Long after a right vouch, the vouched node was wiped, and resumed on one peer's word.

**Cause.** The holder was cut off during the vouch, and nothing told it later that the anchor was void.

**Fix.** A holder repeats four times a second what it holds. A running copy that does not know that anchor releases it.

**Tests.** `TestAnAnchorThatAVouchOverruledIsNotHandedBackLater`.

**Cost.** One more small message while an anchor is held. What is left cannot be fixed: a holder that has been cut off ever since the vouch has seen nothing that differs from a long stop of the copy. It takes the vouch, that cut, a rolled-back disk and the loss of the third node together.
