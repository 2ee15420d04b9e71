package episode

// A participant may be in the room on several devices at once. Each has its own line and its own switches.

import (
	"cmp"
	"slices"

	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/report"
)

// withoutBystanders sets apart the sessions that had all their tracks off throughout, beside one that had some on.
func withoutBystanders(accounts []*account.Account) (others, bystanders []*account.Account) {
	if len(accounts) == 1 {
		return accounts, nil
	}
	var stays []clock.Span
	sending := func(a *account.Account) bool {
		return slices.ContainsFunc(a.Reports, func(r account.Placed) bool {
			return slices.ContainsFunc(r.Sent, isOn)
		})
	}
	for _, a := range accounts {
		if sending(a) {
			extent, _ := extentOf(a)
			stays = append(stays, extent)
		}
	}
	beside := unite(stays)
	for _, a := range accounts {
		if extent, _ := extentOf(a); len(a.Reports) > 0 && !sending(a) && beside.Overlap(extent) > LongMs {
			bystanders = append(bystanders, a)
		} else {
			others = append(others, a)
		}
	}
	return others, bystanders
}

// onAir gathers when any of a sender's sessions had a stream on, which no other session's switch takes back.
type onAir struct {
	on []clock.Span
	// cutOff has the ends of the sessions whose reports stop with the stream on.
	cutOff []int64
}

// add takes in a session, but for the times that its own reports excuse. A stream stays on while reports are missing.
func (o *onAir) add(a *account.Account, find finder, excused spans) {
	var on []clock.Span
	for i := range a.Reports {
		r := &a.Reports[i]
		if !isLive(find(r)) {
			continue
		}
		span := r.Interval()
		if i+1 == len(a.Reports) && !r.Last.On() {
			o.cutOff = append(o.cutOff, span.To)
		} else if i+1 < len(a.Reports) && a.Reports[i+1].Seq != r.Seq+1 {
			span.To = max(span.To, a.Reports[i+1].Interval().From)
		}
		on = appendSpan(on, span)
	}
	o.on = append(o.on, unite(on).minus(excused)...)
}

// times lets a session that was cut off stay on the air until another begins or has the stream on.
func (o *onAir) times(accounts []*account.Account) spans {
	seen := unite(o.on)
	all := slices.Clone(seen)
	for _, end := range o.cutOff {
		span := clock.Span{From: end, To: clock.Always.To}
		if later := seen.since(end); len(later) > 0 {
			span.To = later[0].From
		}
		for _, a := range accounts {
			if joined := a.Session.JoinedAt; joined > end-gapMs {
				span.To = min(span.To, joined)
			}
		}
		if !span.Empty() {
			all = append(all, span)
		}
	}
	return unite(all)
}

func isLive(t *report.Sent) bool { return t != nil && !t.Muted.On() }

// Source returns a sender without the devices that were in the room as the episode began, and left its streams to another. The sender may be nil.
func (s *Episode) Source(from *Sender) *Sender {
	if from == nil || len(from.accounts) == 1 {
		return from
	}
	var idle []*account.Account
	carried := false
	for _, a := range from.accounts {
		r := lastBefore(a, s.Span.From)
		if r == nil {
			continue
		}
		if s.sentIn(from, r) {
			carried = true
		} else {
			idle = append(idle, a)
		}
	}
	if !carried || len(idle) == 0 {
		return from
	}
	return from.without(idle)
}

// sentIn reports whether a report of a sender has one of the episode's streams on.
func (s *Episode) sentIn(from *Sender, r *account.Placed) bool {
	for _, stream := range s.streams {
		if stream.From == from.accounts[0].Session.Participant && isLive(from.finder(stream)(r)) {
			return true
		}
	}
	return false
}

// without remembers its answers, as they remember theirs.
func (s *Sender) without(idle []*account.Account) *Sender {
	var key string
	for _, a := range idle {
		key += a.Session.ID + "\x00"
	}
	if s.parts[key] == nil {
		if s.parts == nil {
			s.parts = map[string]*Sender{}
		}
		s.parts[key] = &Sender{accounts: slices.DeleteFunc(slices.Clone(s.accounts), func(a *account.Account) bool { return slices.Contains(idle, a) })}
		s.parts[key].noteReported()
	}
	return s.parts[key]
}

// mostDevices bounds the work that one participant can cause.
const mostDevices = 8

// ofTroubledDevice returns the account of the episode by whichever of several devices that sent its streams had trouble.
// If another had none, it is Disputed: no report says which of them the viewers were watching.
func (s *Episode) ofTroubledDevice(from *Sender, stats func(*Sender) SenderStats) SenderStats {
	said := stats(from)
	if from == nil || len(from.accounts) == 1 {
		return said
	}
	var troubled, well []SenderStats
	for _, a := range from.accounts {
		if r := lastBefore(a, s.Span.From); r == nil || r.At.End < s.Span.From-gapMs || !s.sentIn(from, r) || len(troubled)+len(well) == mostDevices {
			continue
		}
		own := stats(from.without(slices.DeleteFunc(slices.Clone(from.accounts), func(other *account.Account) bool { return other == a })))
		if !own.Reported || own.LossExplains(s.HarmPercent) || own.Queued() || own.CutOff || own.FramesCollapsed {
			troubled = append(troubled, own)
		} else {
			well = append(well, own)
		}
	}
	if len(troubled) > 0 && len(well) > 0 {
		said = troubled[0]
		said.Disputed = true
	}
	return said
}

// lastBefore returns a session's last report before a time, unless it had ended by then.
func lastBefore(a *account.Account, at int64) *account.Placed {
	i, _ := slices.BinarySearchFunc(a.Reports, at, func(r account.Placed, t int64) int { return cmp.Compare(r.At.End, t) })
	if i == 0 || a.Reports[i-1].Last.On() {
		return nil
	}
	return &a.Reports[i-1]
}
