package lane

// Tail is the end of a list of bytes that is stored and only grows.
type Tail struct {
	From  int // how much of the list lies before it
	Bytes []byte
	// Anew says that it replaces the list.
	Anew bool
}

// Trail is what memory must keep of such a list: what a checkpoint may still be writing, and what has come since.
type Trail struct{ sealed, fresh Tail }

// TrailAfter returns the trail of a list of which so much is stored.
func TrailAfter(stored int) Trail { return Trail{Tail{From: stored}, Tail{From: stored}} }

// Append adds to the list.
func (t *Trail) Append(b []byte) { t.fresh.Bytes = append(t.fresh.Bytes, b...) }

// Len is the list's length.
func (t *Trail) Len() int { return t.fresh.From + len(t.fresh.Bytes) }

// Seal returns what a checkpoint has to store. What the call before returned must be stored by now.
func (t *Trail) Seal() Tail {
	t.sealed, t.fresh = t.fresh, Tail{From: t.Len()}
	return t.sealed
}

// replace starts the list again. Until the next Seal, join does not work.
func (t *Trail) replace(b []byte) { t.fresh = Tail{Bytes: b, Anew: true} }

// join returns the whole list, given as much as is stored, whose memory it takes over.
func (t *Trail) join(stored []byte) (list []byte, ok bool) {
	if len(stored) < t.sealed.From {
		return nil, false
	}
	return append(append(stored[:t.sealed.From], t.sealed.Bytes...), t.fresh.Bytes...), true
}
