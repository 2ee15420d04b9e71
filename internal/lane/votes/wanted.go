package votes

import (
	"cmp"
	"slices"

	"example.com/freezeframe/internal/diagnosis/relayvote"
)

// mostWanted searches can be open. A ticket that finds no place asks again when it is repeated.
const mostWanted = 64

// Wanted is a search of the lanes from before the upgrade, for the votes that a verdict lacks in some seconds. It goes ahead of the recount.
type Wanted struct {
	_       struct{} `cbor:",toarray"`
	Seconds relayvote.Seconds
	// After is the last lane that has been searched, and Done says that no other is left.
	After uint64
	Done  bool
}

// Want opens a search for those of some seconds that none covers yet.
func (b *Book) Want(seconds relayvote.Seconds) {
	// Tickets on one fault differ by some seconds, and so share a search.
	seconds.First -= seconds.First % pageSeconds
	seconds.Next += pageSeconds - 1 - (seconds.Next+pageSeconds-1)%pageSeconds
	b.mu.Lock()
	defer b.mu.Unlock()
	open := slices.DeleteFunc(slices.Clone(b.wanted), func(w Wanted) bool { return w.Done })
	if seconds = beyond(seconds, b.wanted); seconds.Len() == 0 || len(open) >= mostWanted {
		return
	}
	b.wanted = append(slices.Clone(b.wanted), Wanted{Seconds: seconds})
	slices.SortFunc(b.wanted, func(a, b Wanted) int { return cmp.Compare(a.Seconds.First, b.Seconds.First) })
}

// beyond returns some seconds from the first that none of some searches covers. Those must be in order.
func beyond(seconds relayvote.Seconds, searches []Wanted) relayvote.Seconds {
	for _, w := range searches {
		if w.Seconds.First <= seconds.First {
			seconds.First = max(seconds.First, w.Seconds.Next)
		}
	}
	return seconds
}

// Searches reports whether all of some seconds are wanted, and whether their searches are done.
func (b *Book) Searches(seconds relayvote.Seconds) (wanted, done bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	finished := slices.DeleteFunc(slices.Clone(b.wanted), func(w Wanted) bool { return !w.Done })
	return beyond(seconds, b.wanted).Len() == 0, beyond(seconds, finished).Len() == 0
}

// NextWanted returns a search that is not done, if there is one.
func (b *Book) NextWanted() (_ Wanted, found bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if i := slices.IndexFunc(b.wanted, func(w Wanted) bool { return !w.Done }); i >= 0 {
		return b.wanted[i], true
	}
	return Wanted{}, false
}

// Searched says how far a search has got.
func (b *Book) Searched(now Wanted) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if i := slices.IndexFunc(b.wanted, func(w Wanted) bool { return w.Seconds == now.Seconds }); i >= 0 {
		b.wanted = slices.Clone(b.wanted) // a checkpoint may share it
		b.wanted[i] = now
	}
}
