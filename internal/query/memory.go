package query

import (
	"context"
	"slices"
	"sync"

	"example.com/freezeframe/internal/lib/apierr"
)

const (
	// DefaultMemory is what a process lends to its large questions together. It is some five tickets on an hour of a gallery.
	DefaultMemory = 512 << 20
	// ownBytes is what a question may take without a loan. Turns bound how many do, and a usual ticket takes a tenth of it.
	ownBytes = 4 << 20
	// mostHeldWaiting is the largest answer that a question may hold while it waits. With more it is refused at once.
	mostHeldWaiting = 16 << 20
	// A question may take so many times the whole Memory over all its rounds, as it lets go of most between them.
	mostTimes = 2
)

var (
	errMemoryInUse = apierr.New(apierr.Overloaded, "this node has too many large questions at once; try again, or ask about a shorter span")
	errMemory      = apierr.New(apierr.Overloaded, "this question reads more than a node has memory for; ask about a shorter span, or judge the room's recording")
)

// Memory bounds what questions unpack of the lanes' answers. A question that needs more than is to spare waits.
//
// One holds no more than is still free, so a few large ones leave room for smaller ones.
// The oldest never waits, or all might wait for each other with half of what they need.
type Memory struct {
	limit int64

	mu    sync.Mutex
	lent  int64
	loans []*loan // oldest first
	// repaid is closed and replaced as a loan ends.
	repaid chan struct{}
}

// NewMemory returns a Memory of so many bytes.
func NewMemory(limit int64) *Memory { return &Memory{limit: limit, repaid: make(chan struct{})} }

type loan struct {
	from *Memory
	// taken is all that the question has surely taken, and perhaps what it may have besides. Lent counts against the Memory.
	taken, perhaps, lent int64
	ended                bool
}

// need is the memory that an answer takes.
type need struct {
	// bytes is what unpacking it surely takes, and perhaps what it may take besides. That can make a question wait, and never refuses it.
	bytes, perhaps int64
	// held is what it takes as it is.
	held int64
}

type loanKey struct{}

// Lend returns the context for one question. Repay must be called once its answer is no longer in use.
func (m *Memory) Lend(ctx context.Context) (_ context.Context, repay func()) {
	l := &loan{from: m}
	return context.WithValue(ctx, loanKey{}, l), l.repay
}

// lendApart returns the context for work that a question starts, and that outlasts it. It has a loan of its own from the same Memory, and nothing else.
func lendApart(question context.Context) (_ context.Context, repay func()) {
	if l, has := question.Value(loanKey{}).(*loan); has {
		return l.from.Lend(context.Background())
	}
	return context.Background(), func() {}
}

func (l *loan) repay() {
	m := l.from
	m.mu.Lock()
	defer m.mu.Unlock()
	l.ended = true
	if i := slices.Index(m.loans, l); i >= 0 {
		m.lent, m.loans = m.lent-l.lent, slices.Delete(m.loans, i, i+1)
		close(m.repaid)
		m.repaid = make(chan struct{})
	}
}

// borrow returns once the context's question may unpack an answer. One with no loan always may.
func borrow(ctx context.Context, n need) error {
	l, has := ctx.Value(loanKey{}).(*loan)
	for has {
		repaid, err := l.extend(n)
		if repaid == nil {
			return err
		}
		if n.held > mostHeldWaiting {
			return errMemoryInUse
		}
		select {
		case <-repaid:
		case <-ctx.Done():
			return errMemoryInUse
		}
	}
	return nil
}

// extend returns what to wait for, if it cannot lend the bytes now.
func (l *loan) extend(n need) (repaid <-chan struct{}, _ error) {
	m := l.from
	m.mu.Lock()
	defer m.mu.Unlock()
	taken, perhaps := l.taken+n.bytes, l.perhaps+n.perhaps
	switch want := taken + perhaps; {
	case want <= ownBytes || l.ended:
	case taken > mostTimes*m.limit:
		return nil, errMemory
	default:
		if !slices.Contains(m.loans, l) {
			m.loans = append(m.loans, l)
		}
		// What it may take leaves room for others, however much that is.
		want, others := min(want, max(taken, m.limit/2)), m.lent-l.lent
		if m.loans[0] != l && want > m.limit-others-want {
			return m.repaid, nil
		}
		m.lent, l.lent = others+want, want
	}
	l.taken, l.perhaps = taken, perhaps
	return nil, nil
}
