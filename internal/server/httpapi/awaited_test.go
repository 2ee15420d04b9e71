package httpapi

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/server/auth"
	"example.com/freezeframe/report"
)

// refusing fails every registration.
type refusing struct {
	Rooms
	err error
}

func (r refusing) Register(context.Context, string, []report.Session) ([]command.Address, error) {
	return nil, r.err
}

func TestWhichRefusedRegistrationsAreAwaited(t *testing.T) {
	const now = opened + 3_600_000
	busy := apierr.New(apierr.Overloaded, "busy")
	for name, c := range map[string]struct {
		err      error
		noMemory bool
		stays    [][2]int64
		want     []int64
	}{
		"one that is taken":         {stays: [][2]int64{{now}}},
		"overload":                  {err: busy, stays: [][2]int64{{now}, {now - 300}, {}}, want: []int64{now - 300}},
		"no answer in time":         {err: context.DeadlineExceeded, stays: [][2]int64{{now}}, want: []int64{now}},
		"a body that is not read":   {noMemory: true, stays: [][2]int64{{now}}, want: []int64{now - unreadJoin}},
		"a conflict":                {err: apierr.New(apierr.Conflict, "another stay"), stays: [][2]int64{{now}}},
		"no joined_at":              {err: busy, stays: [][2]int64{{}}},
		"the end of a long stay":    {err: busy, stays: [][2]int64{{now - 100_000, now}}},
		"a renewal, or a past room": {err: busy, stays: [][2]int64{{opened}}},
		"the whole of a brief one":  {err: busy, stays: [][2]int64{{now - 500, now}}, want: []int64{now - 500}},
	} {
		b := newRig(t)
		var awaited []int64
		b.Registering = func(room string, joinedAt int64) func(bool) {
			return func(refused bool) {
				if refused && room == "7731" {
					awaited = append(awaited, joinedAt)
				}
			}
		}
		if c.err != nil {
			b.Rooms = refusing{b.Rooms, c.err}
		}
		if c.noMemory {
			b.rosters.used.Store(bodyBudgetBytes)
		}
		var sessions []string
		for i, stay := range c.stays {
			sessions = append(sessions, fmt.Sprintf(`{"session": "s-%d", "participant": "u-1", "joined_at": %d, "left_at": %d}`, i, stay[0], stay[1]))
		}
		got := b.do("POST /v1/rooms/7731/sessions", b.as(auth.Backend), `{"sessions": [`+strings.Join(sessions, ",")+`]}`)
		if !slices.Equal(awaited, c.want) {
			t.Errorf("%s: after a %d, %v are awaited, want %v", name, got.Code, awaited, c.want)
		}
	}
}
