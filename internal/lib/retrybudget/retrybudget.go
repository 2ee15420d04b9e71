// Package retrybudget bounds the extra load that repeated calls put on servers that are slow because they are busy.
package retrybudget

import "sync/atomic"

const (
	// callsARetry first calls earn one retry, so retries add at most a tenth.
	callsARetry = 10
	// burst retries can be saved up. They cover the calls that are under way when a server stalls.
	burst = 50
)

// Budget is a token bucket that calls fill and retries drain. The zero value is full. It is safe for concurrent use.
type Budget struct{ spent atomic.Int64 }

// Earn notes a first call.
func (b *Budget) Earn() {
	if b.spent.Load() > 0 {
		b.spent.Add(-1)
	}
}

// Spend takes a retry, if one is left.
func (b *Budget) Spend() bool { return b.spendUpTo(burst) }

// SpendSpare is Spend for a retry that is only nice to have. It leaves half of the burst to the others.
func (b *Budget) SpendSpare() bool { return b.spendUpTo(burst / 2) }

func (b *Budget) spendUpTo(retries int64) bool {
	for {
		spent := b.spent.Load()
		if spent+callsARetry > retries*callsARetry {
			return false
		}
		if b.spent.CompareAndSwap(spent, spent+callsARetry) {
			return true
		}
	}
}
