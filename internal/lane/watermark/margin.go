package watermark

// A client that comes back from a silence may knock at a gateway that is hung, cut off or full. No shard can know of
// that, as the client looks exactly like one that has crashed. So a silent session always gets a margin beyond its
// allowance, which at the default is long enough for a client to give up on one gateway and deliver at the next.
//
// A gateway that is dead, cut off or full turns a client away at once, but each that hangs costs it its whole patience.
// While more hang than the margin covers, it grows to cover them all. That delays rooms which have no session there,
// if one of theirs is silent. Nothing tells those rooms from the straggler's, and a right answer comes before a quick one.
//
// A session that is being heard is not stuck anywhere. It keeps only what gateways that are known to hang may have cost it,
// as its backlog can take several deliveries.

const (
	// longestMargin, in ms, is the 10 s for which our clients wait for a gateway's first answer, and 2 s for the next try.
	longestMargin = 12_000
	// An operator who sets a short allowance wants early finals, so the margin is at most one marginShare of it.
	marginShare = 4
	// MostHung gateways are allowed for. Their margins together stay within the Lapse.
	MostHung = 8
)

// Margin returns how much longer than an allowance a silent session is waited for. Both are in ms.
func Margin(lateness int64) int64 { return min(lateness/marginShare, longestMargin) }

// noteHung notes how many gateways hang at a tick. A client that was at the first of them when the hangs ended
// may go on to all the others. The shard remembers that itself, so a new leader need not.
func (k *Timekeeper) noteHung() {
	for i := range min(k.Doubts.Hung, MostHung) {
		k.HungUntil[i] = k.Ran + int64(i+1)*longestMargin
	}
}

// hungMargin returns what a client that is still on its way can have lost at hung gateways. That does not depend on its allowance.
func (k *Timekeeper) hungMargin() (lost int64) {
	for i, until := range k.HungUntil {
		if k.Ran < until {
			lost = int64(i+1) * longestMargin
		}
	}
	return lost
}

// marginOf returns how much of a clock's run since its overdue time a session that is heard does not get. That is the margin beyond
// the hungMargin, except after the allowance was raised. The overdue time then stands still until the clock has run for the longer time.
func (k *Timekeeper) marginOf(served int64) int64 {
	if k.replaysEarlier() {
		return k.Margin
	}
	return max(min(served-k.Lateness, k.Margin)-k.hungMargin(), 0)
}

// Margin is the part of the wait on the shard's own clock that a session does not get while it is heard.
func (t LogTime) Margin() int64 { return t.margin }

// marginAt is Margin for a gateway's clock.
func (t LogTime) marginAt(gateway Gateway) int64 {
	if t.delays == nil || t.delays.gateways[gateway] == nil {
		return t.margin
	}
	return t.delays.margins[gateway]
}
