package httpapi

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/bubble"
)

func TestFirstFinalsThatWaitForOtherRegionsHoldNoTurn(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const perSecond, roundTrip, hearing = 100_000 / 60 / 3, 250 * time.Millisecond, 20 * time.Millisecond
		b := newRig(t)
		b.cluster.roundTrip, b.gates.tickets = roundTrip, newGate("tickets", admission{turns: 32, queue: 1, wait: time.Second})
		var storm sync.WaitGroup
		for i := range int64(perSecond) {
			storm.Go(func() {
				came := time.Now()
				err := b.admitTicket(t.Context(), "keynote", func(ctx context.Context) error {
					_, _, err := b.finals.judge(ctx, func(context.Context) (*verdict.Verdict, error) {
						time.Sleep(hearing)
						return &verdict.Verdict{Status: verdict.Final, Reading: &verdict.Reading{Room: "keynote", From: i}}, nil
					}, time.Now)
					return err
				})
				if err != nil || time.Since(came) != 3*roundTrip+hearing {
					t.Errorf("ticket %d got %v after %v", i, err, time.Since(came))
				}
			})
			time.Sleep(time.Second / perSecond)
		}
		storm.Wait()
	})
}

// sharedCores stands for nodes that can do 100 tickets a second, and that share their time among all that they are given.
type sharedCores struct{ running atomic.Int64 }

func (n *sharedCores) hear(ctx context.Context) error {
	n.running.Add(1)
	defer n.running.Add(-1)
	for range 10 {
		select {
		case <-time.After(time.Duration(n.running.Load()) * time.Millisecond):
		case <-ctx.Done():
			return apierr.New(apierr.Overloaded, "too much to do")
		}
	}
	return nil
}

func TestGatewaysTogetherLetInWhatTheNodesCanDo(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const gateways, perSecond, settling, measured = 8, 1000, 6, 4
		var gates []*gate
		for range gateways {
			gates = append(gates, newGate("tickets", admission{turns: 512, queue: 1024, shortQueue: 1024, adapts: true, wait: 1300 * time.Millisecond}))
		}
		var nodes sharedCores
		var answered atomic.Int64
		var storm sync.WaitGroup
		for i := range (settling + measured) * perSecond {
			storm.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), DefaultTicketWait)
				defer cancel()
				err := gates[i%gateways].pass(ctx, "keynote", func() error { return nodes.hear(ctx) })
				if err == nil && i >= settling*perSecond {
					answered.Add(1)
				}
			})
			time.Sleep(time.Second / perSecond)
		}
		storm.Wait()
		if got := answered.Load() / measured; got < 85 {
			t.Errorf("at ten times their capacity, nodes that can answer 100 a second answered %d", got)
		}
	})
}

func TestANodeCarriesItsThirdOfAStormAtHalfASecondATicketAlsoAfterAnOverload(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const perSecond, overloaded, settling, measured = 470, 2, 8, 2
		g := newGate("tickets", admission{turns: ticketTurns(8), queue: 1024, shortQueue: 256, adapts: true, wait: 1300 * time.Millisecond})
		var refused atomic.Int64
		var storm sync.WaitGroup
		for i := range (settling + measured) * perSecond {
			storm.Go(func() {
				err := g.pass(t.Context(), "keynote", func() error {
					time.Sleep(500 * time.Millisecond)
					if i < overloaded*perSecond {
						return apierr.New(apierr.Overloaded, "too much to do")
					}
					return nil
				})
				if err != nil && i >= settling*perSecond {
					refused.Add(1)
				}
			})
			time.Sleep(time.Second / perSecond)
		}
		storm.Wait()
		if refused.Load() > 0 {
			t.Errorf("%d s after the overload, %d tickets were still refused", settling-overloaded, refused.Load())
		}
	})
}

func TestOneStallOfASecondHasNoTicketRefused(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const perSecond, seconds, usual = 740, 4, 60 * time.Millisecond
		g := newGate("tickets", admission{turns: ticketTurns(32), queue: 1024, shortQueue: 1024, adapts: true, wait: 1300 * time.Millisecond})
		resumes := time.Now().Add(time.Second)
		var refused atomic.Int64
		var storm sync.WaitGroup
		for range seconds * perSecond {
			storm.Go(func() {
				err := g.pass(t.Context(), "keynote", func() error {
					time.Sleep(max(0, time.Until(resumes)) + usual)
					return nil
				})
				if err != nil {
					refused.Add(1)
				}
			})
			time.Sleep(time.Second / perSecond)
		}
		storm.Wait()
		if refused.Load() > 0 {
			t.Errorf("%d tickets were refused", refused.Load())
		}
	})
}
