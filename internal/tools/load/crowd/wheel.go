package crowd

// wheel is a timing wheel: it wakes thousands of participants a second at the cost of an append each.
// Times are Unix ms. A time more than one turn away waits in its slot for further turns.
type wheel[T any] struct {
	slots [wheelSlots][]alarm[T]
	next  int64 // the first tick that has not been run
	spare []alarm[T]
}

const (
	// tickMillis is how often a worker sends and reads, and so the grain of its ack times.
	tickMillis = 10
	wheelSlots = 2048
)

type alarm[T any] struct {
	at  int64
	who T
}

func newWheel[T any](now int64) *wheel[T] { return &wheel[T]{next: now / tickMillis} }

// add sets an alarm. One in the past rings at the next tick.
func (w *wheel[T]) add(at int64, who T) {
	slot := &w.slots[max((at+tickMillis-1)/tickMillis, w.next)%wheelSlots]
	*slot = append(*slot, alarm[T]{at, who})
}

// coming returns the alarms in the slot of the next tick, if that is due by now.
func (w *wheel[T]) coming(now int64) []alarm[T] {
	if w.next*tickMillis > now {
		return nil
	}
	return w.slots[w.next%wheelSlots]
}

// step runs one tick, if one is due by now, and says whether it did. Alarms that ring may set others.
func (w *wheel[T]) step(now int64, ring func(at int64, who T)) bool {
	tick := w.next * tickMillis
	if tick > now {
		return false
	}
	slot := &w.slots[w.next%wheelSlots]
	due := *slot
	*slot = w.spare[:0]
	w.next++
	for _, a := range due {
		if a.at > tick {
			*slot = append(*slot, a)
		} else {
			ring(a.at, a.who)
		}
	}
	clear(due)
	w.spare = due
	return true
}
