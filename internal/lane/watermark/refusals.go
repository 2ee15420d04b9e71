package watermark

import "example.com/freezeframe/internal/lane/clock"

// Gateways refuse reports when they are overloaded themselves, and also when the shard is. In the second case anybody
// could be refused, so the clocks stand for as long as it lasts. In the first, that would hold up the rooms of healthy
// gateways, and would wait without end for clients that have crashed.
//
// The log tells the two apart. A shard is sure who waits if its ticks come promptly, it has refused no entry, and each
// gateway that refuses names all whom it does. A session that is named goes by that gateway's clock, so no other clock
// need stand for it. And as it is named again every minute, one that goes unnamed for much longer has stopped trying.
//
// Gateways whose own entries fail cannot name everybody. The clocks then stand, as anybody could be there. But if the shard
// is well and some gateway serves, that is only a doubt, and lapses: a client has by then been named, or been sent elsewhere.

// Both in ms.
const (
	// slowTick is a time between two ticks which shows that the log is slow. A leader has one tick in flight, and tries four times a second.
	slowTick = 700
	// unsureFor outlasts the pauses between the refusals of a shard that is overloaded.
	unsureFor = 10_000
)

// Refuses reports whether a gateway in this condition keeps clients waiting.
func (c Condition) Refuses() bool { return c == Refusing || c == RefusingByName || c == Swamped }

func (k *Timekeeper) becomeUnsure() { k.UnsureUntil = k.Ran + unsureFor }

// noteStrain takes a sign that the shard itself may be overloaded.
func (k *Timekeeper) noteStrain() {
	k.becomeUnsure()
	if k.Release5From != 0 {
		k.StrainedUntil = k.UnsureUntil
	}
}

// wellAndServed reports whether any refusals are the gateways' own, and leave clients some gateway to go to.
func (k *Timekeeper) wellAndServed() bool {
	return k.Release5From != 0 && k.Ran >= k.StrainedUntil && k.conditions()[Serving] > 0
}

func (k *Timekeeper) sureWhoWaits() bool { return k.Ran >= k.UnsureUntil && !k.replaysEarlier() }

// overrun reports whether the refusals are more than one gateway's trouble: one is swamped, or several refuse and fewer serve.
func (k *Timekeeper) overrun() bool {
	heard := k.conditions()
	return heard[Swamped] > 0 || heard[Refusing] > max(1, heard[Serving])
}

// swamped reports whether any session at all could be waiting now.
func (k *Timekeeper) swamped() bool { return !k.sureWhoWaits() && k.overrun() }

// someServe reports whether the clients that one gateway refuses could deliver at others.
func (k *Timekeeper) someServe() bool { return k.conditions()[Serving] > 0 && !k.overrun() }

// OthersServe is someServe as advice to a gateway that refuses, and moves no clock. It counts the gateways
// only once between two ticks, or else an overload would cost a shard the square of their number.
func (k *Timekeeper) OthersServe() bool {
	if k.advice == nil {
		k.advice = new(k.someServe())
	}
	return *k.advice
}

// listen takes a span in which a client that still tries would have been heard of.
func (k *Timekeeper) listen(during clock.Span, t Tick) {
	if k.Listening == nil {
		k.Listening = new(hand)
	}
	k.Listening.serve(during, t.Lateness+t.Margin+Lapse, &k.Listening.Overdue)
}
