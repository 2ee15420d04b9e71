package presence_test

import (
	"context"
	"fmt"
	"maps"
	"sync"
	"testing"
	"time"

	"example.com/freezeframe/internal/ingest/presence"
	"example.com/freezeframe/internal/lane/watermark"
	"example.com/freezeframe/internal/lib/bubble"
)

// joiners is a gateway's registrations, and the node that it tells. Another node never answers.
type joiners struct {
	*testing.T
	*presence.Registrations
	watch *presence.Watch
}

func (j *joiners) Call(ctx context.Context, node, method string, body []byte) ([]byte, error) {
	if node == "dead" || method != presence.JoiningMethod {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return j.watch.HandleJoining(ctx, body)
}

func (j *joiners) after(ms time.Duration, want watermark.Joining) {
	j.Helper()
	time.Sleep(ms * time.Millisecond)
	if got := j.watch.Joining(time.Hour); !maps.Equal(got, want) {
		j.Fatalf("the node awaits %v, want %v", got, want)
	}
}

func joinedAt(at int64) watermark.Joins { return watermark.Joins{Earliest: at, Likely: at} }

func TestWhichRegistrationsAreAwaited(t *testing.T) {
	a, b := watermark.KeyOf("a"), watermark.KeyOf("b")
	for name, situation := range map[string]func(j *joiners){
		"none that is quick": func(j *joiners) {
			end := j.Begin("a", joinedAt(7), 0, time.Hour)
			j.after(150, nil)
			end(false)
			j.after(500, nil)
		},
		"a slow one, until soon after it is done": func(j *joiners) {
			end := j.Begin("a", joinedAt(7), 0, time.Hour)
			for range 40 {
				j.after(210, watermark.Joining{a: 7})
			}
			end(false)
			j.after(2000, nil)
		},
		"a roster that is repeated, from no more than an allowance ago": func(j *joiners) {
			for i := range int64(20) {
				end := j.Begin("a", joinedAt(7), 100_000+i*5000, 20*time.Second)
				j.after(900, watermark.Joining{a: 80_000 + i*5000})
				end(false)
				j.after(4100, nil)
			}
		},
		"an old one from its joining, once it is stuck": func(j *joiners) {
			defer j.Begin("a", joinedAt(7), 100_000, 20*time.Second)(false)
			j.after(1500, watermark.Joining{a: 7})
		},
		"or refused": func(j *joiners) {
			j.Begin("a", joinedAt(7), 100_000, 20*time.Second)(true)
			j.after(10, watermark.Joining{a: 7})
		},
		"the end of a long stay, only once it is stuck": func(j *joiners) {
			defer j.Begin("a", watermark.Joins{Earliest: 7}, 100_000, time.Hour)(false)
			j.after(900, nil)
			j.after(600, watermark.Joining{a: 7})
		},
		"or that is refused": func(j *joiners) {
			j.Begin("a", watermark.Joins{Earliest: 7, Likely: 9}, 100_000, time.Hour)(true)
			j.after(10, watermark.Joining{a: 7})
		},
		"a refused one, until its next try is overdue": func(j *joiners) {
			j.Begin("a", joinedAt(7), 0, time.Hour)(true)
			j.after(10, watermark.Joining{a: 7})
			j.Begin("b", joinedAt(8), 0, time.Hour)(true)
			j.after(260, watermark.Joining{a: 7, b: 8})
			j.after(29_000, watermark.Joining{a: 7, b: 8})
			j.Begin("a", joinedAt(7), 0, time.Hour)(true)
			j.after(29_000, watermark.Joining{a: 7})
			j.after(2000, nil)
		},
		"or for the allowance, if that is shorter": func(j *joiners) {
			j.Begin("a", joinedAt(7), 0, 5*time.Second)(true)
			j.after(4900, watermark.Joining{a: 7})
			j.after(1000, nil)
		},
		"a room's earliest, and then its next": func(j *joiners) {
			j.Begin("a", joinedAt(8), 0, time.Hour)(true)
			j.Begin("a", joinedAt(7), 0, time.Hour)(true)
			j.after(10_000, watermark.Joining{a: 7})
			j.Begin("a", joinedAt(9), 0, time.Hour)(true)
			j.after(19_000, watermark.Joining{a: 7})
			for range 200 {
				if time.Sleep(10 * time.Millisecond); len(j.watch.Joining(time.Hour)) == 0 {
					j.Fatal("nothing is awaited between the two")
				}
			}
			j.after(0, watermark.Joining{a: 9})
		},
		"no other room, if they are as many as an overload holds up": func(j *joiners) {
			want := watermark.Joining{}
			for i := range 1000 {
				j.Begin(fmt.Sprint(i), joinedAt(7), 0, time.Hour)(true)
				want[watermark.KeyOf(fmt.Sprint(i))] = 7
			}
			time.Sleep(time.Second)
			if got := j.watch.Joining(time.Hour); !maps.Equal(got, want) {
				j.Fatalf("the node lists %d rooms, and awaits the rest from %d", len(got), got[watermark.EveryRoom])
			}
		},
		"every room, if they are too many to list": func(j *joiners) {
			for i := range 2000 {
				j.Begin(fmt.Sprint(i), joinedAt(int64(3000-i)), 0, time.Hour)(true)
			}
			time.Sleep(time.Second)
			if got := j.watch.Joining(time.Hour); len(got) > 1537 || got[watermark.EveryRoom] != 1001 {
				j.Fatalf("the node lists %d rooms, and awaits the rest from %d", len(got), got[watermark.EveryRoom])
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				j := &joiners{t, presence.NewRegistrations(), presence.NewWatch("", time.Now)}
				var telling sync.WaitGroup
				defer telling.Wait()
				ctx, stop := context.WithCancel(t.Context())
				defer stop()
				telling.Go(func() { j.Tell(ctx, j, func() []string { return []string{"dead", "n0"} }) })
				situation(j)
			})
		})
	}
}
