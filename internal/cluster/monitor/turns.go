package monitor

import "context"

const (
	expressTurns = 2
	// expressWait is many times what a small room's judgement takes.
	expressWait = stepWait / 2
)

// turns bounds the judgements of one kind that run at once.
//
// A few costly cases can hold all the regular turns for minutes, and nothing shows beforehand which those are.
// So while none is free, a case may try a short express turn.
type turns struct{ regular, express chan struct{} }

func newTurns(atOnce int) turns {
	return turns{make(chan struct{}, atOnce), make(chan struct{}, expressTurns)}
}

// take runs a judgement, and again in a regular turn if it fails in an express one. It reports false if ctx ends first.
func (t turns) take(ctx context.Context, slow bool, judge func(context.Context) error) bool {
	express := t.express
	if slow {
		express = nil
	}
	inFull := func() bool {
		_ = judge(ctx) // the caller keeps the outcome
		<-t.regular
		return true
	}
	select {
	case t.regular <- struct{}{}:
		return inFull()
	default:
	}
	select {
	case t.regular <- struct{}{}:
		return inFull()
	case express <- struct{}{}:
		brief, cancel := context.WithTimeout(ctx, expressWait)
		err := judge(brief)
		cancel()
		<-express
		return err == nil || t.take(ctx, true, judge)
	case <-ctx.Done():
		return false
	}
}
