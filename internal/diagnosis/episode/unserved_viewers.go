package episode

import (
	"slices"

	"example.com/freezeframe/internal/diagnosis/symptom"
	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/report"
)

// Unserved is a time in which a person's reports list no stream, though there was something to receive or their connection was down.
// No counter shows a loss then, and yet it is not health.
type Unserved struct {
	Span    clock.Span
	Session *report.Session
	Relay   string
	// Disconnected says that the connection was down, or never came up.
	Disconnected bool
	// NeverConnected says that it had not been up before either.
	NeverConnected bool
	// AnsweredInVain says that the relay answered its checks all the same.
	AnsweredInVain bool
	// MaybeUntried says that the client does not tell such a connection from one that waits for its answer.
	MaybeUntried bool
	// Unattached says that the app had given up its connection, and had no other in use. Missed says that there were streams to get, as it got them again or their senders went on.
	Unattached, Missed bool
	// Presents says that the session is one that an audience waits for.
	Presents bool
	// RelayServed says that others on the same relay got their streams well, and RoomServed that anybody did for a while.
	RelayServed, RoomServed bool
	// Unforwarded is a sender whom the session had been taking in, and who went on sending.
	Unforwarded *Stranded
	// mayBeByChoice says that those very tracks went on, so that the app may have dropped them. All of an audience's apps do not do that at once.
	mayBeByChoice bool
	// Awaited is set if the session was connected, and nobody got a stream because this sender was cut off.
	Awaited *Stranded
}

// FindUnserved returns the longest such time in the span, or nil.
func (q *Search) FindUnserved() (*Unserved, error) {
	var found *Unserved
	for i := range q.Accounts {
		deserted, err := q.leftWithNothing(&q.Accounts[i])
		if err != nil {
			return nil, err
		}
		for _, u := range slices.Concat(unservedIn(&q.Accounts[i]), unattachedIn(&q.Accounts[i]), deserted) {
			if err := q.Late(); err != nil {
				return nil, err
			}
			u.Span = u.Span.Intersect(q.Span)
			if u.Span.Length() > connectMs && (found == nil || u.Span.Length() > found.Span.Length()) && !q.watchesElsewhere(&q.Accounts[i], u.Span) {
				u.NeverConnected = u.Disconnected && NeverConnected(&q.Accounts[i], u.Span)
				u.AnsweredInVain = u.Disconnected && AnsweredInVain(&q.Accounts[i], u.Span)
				found = &u
			}
		}
	}
	if found == nil {
		return nil, nil
	}
	grid := window.Grid{Span: clock.Span{From: found.Span.From, To: min(found.Span.To, found.Span.From+ProbeMs)}}
	answer, err := q.ask(&window.Query{Grids: []window.Grid{grid}})
	if err != nil {
		return nil, err
	}
	var anywhere, here []clock.Span
	for _, series := range answer.Grids[0].Series() {
		for _, c := range series.Cells {
			if series.From != q.Person && flowing(c) {
				anywhere = append(anywhere, secondOf(&grid, c))
				if series.Relay == found.Relay && found.Relay != "" {
					here = append(here, secondOf(&grid, c))
				}
			}
		}
	}
	found.RoomServed = unite(anywhere).Overlap(grid.Span) > 2*connectMs
	if found.mayBeByChoice && found.RoomServed {
		return nil, nil
	}
	if !found.Disconnected && !found.Missed && !found.RoomServed {
		return q.awaitingSender(found, grid.Span)
	}
	found.RelayServed = 4*unite(here).Overlap(grid.Span) >= 3*grid.Span.Length()
	return found, nil
}

// awaitingSender returns a time in which nobody got a stream, if a sender was cut off in a part of it, and otherwise nil.
func (q *Search) awaitingSender(u *Unserved, part clock.Span) (*Unserved, error) {
	ruler := window.NewRuler(part, 0, 0, q.Reads.Widen(-window.Blur, -window.Reach))
	answer, err := q.ask(&window.Query{Probes: []window.Probe{{Ruler: ruler, Until: q.Reads.To, Core: ruler.Ticks(part), Need: 1}}})
	if err != nil {
		return nil, err
	}
	u.Awaited, err = q.strandedSender(answer.Probes[0].Sources, part)
	if u.Awaited == nil {
		return nil, err
	}
	return u, nil
}

// watchesElsewhere reports whether another session of the person's listed streams in most of a span.
func (q *Search) watchesElsewhere(own *account.Account, span clock.Span) bool {
	return watchesElsewhere(q.Accounts, own, span)
}

func watchesElsewhere(sessions []account.Account, own *account.Account, span clock.Span) bool {
	var ms int64
	for i := range sessions {
		for j := range sessions[i].Reports {
			if r := &sessions[i].Reports[j]; &sessions[i] != own && len(r.Received) > 0 {
				ms += r.Interval().Intersect(span).Length()
			}
		}
	}
	return 2*ms > span.Length()
}

// unservedIn returns the runs of reports that list no stream. One who sends, or who has watched before, may want none:
// that counts only while their connection is down.
func unservedIn(a *account.Account) (runs []Unserved) {
	wantsStreams := !sends(a) && !slices.ContainsFunc(a.Reports, func(r account.Placed) bool { return len(r.Received) > 0 && r.Seq < 2 })
	says := slices.ContainsFunc(a.Reports, func(r account.Placed) bool { return r.Connection != 0 })
	open := false
	for i := range a.Reports {
		r := &a.Reports[i]
		wantsStreams = wantsStreams && len(r.Received) == 0
		down := disconnected(r, says)
		switch last := len(runs) - 1; {
		case len(r.Received) > 0 || !down && !wantsStreams:
			open = false
		case open && runs[last].Disconnected == down:
			runs[last].Span = runs[last].Span.Cover(r.Interval())
		default:
			runs, open = append(runs, Unserved{Span: r.Interval(), Session: &a.Session, Relay: r.Relay, Disconnected: down, MaybeUntried: down && !says, Presents: presents(a)}), true
		}
	}
	return runs
}

// unattachedIn returns the times from a viewer's giving up their connection until another served them.
func unattachedIn(a *account.Account) (runs []Unserved) {
	open, watchedOnALink := false, false
	for i := range a.Reports {
		r := &a.Reports[i]
		served := slices.ContainsFunc(r.Received, func(t report.Received) bool { return !t.Packets.Known() || count(t.Packets) > 0 })
		switch last := len(runs) - 1; {
		case served || r.Connection == report.Connected && len(r.Received) == 0:
			if open {
				runs[last].Missed = true
			}
			open, watchedOnALink = false, watchedOnALink || served && showsLink(r)
		case open:
			runs[last].Span = runs[last].Span.Cover(r.Interval())
		case watchedOnALink && !showsLink(r) && len(r.Sent)+len(r.Received) == 0 && r.Interval().Length() > 0:
			runs, open = append(runs, Unserved{Span: r.Interval(), Session: &a.Session, Relay: r.Relay, Unattached: true, Presents: presents(a)}), true
		}
	}
	return runs
}

// NeverConnected reports whether all that was read of a session, up to the last moment of a span, says that its connection was not up and that its relay had never answered.
func NeverConnected(a *account.Account, span clock.Span) bool {
	tried := false
	for i := range a.Reports {
		r := &a.Reports[i]
		if r.At.End > span.To-connectMs {
			break
		}
		if r.Connection == report.Connected || r.RTT.Known() || !gotNothing(r) && len(r.Received) > 0 {
			return false
		}
		tried = tried || disconnected(r, r.Connection != 0)
	}
	return tried
}

func presents(a *account.Account) bool {
	return a.Session.Role == report.Host || a.Session.Role == report.Speaker
}

func showsLink(r *account.Placed) bool { return r.Connection != 0 || r.RTT.Known() }

// disconnected reports whether the session's connection to its relay was down. A client that says so leaves out one that is not in use.
// One that never says shows it by a transport that has measured no round trip and sends nothing.
func disconnected(r *account.Placed, says bool) bool {
	if says {
		return r.Connection != 0 && r.Connection != report.Connected
	}
	return !r.RTT.Known() && r.UplinkKbps.Known() && r.UplinkKbps.Thousandths() <= 0
}

// Uncounted reports whether, for a good part of the span, the person's picture or speech had no number that shows damage.
// A count of packets alone shows an outage, but not loss. It also does if their own camera was held back, by how many frames they do not say.
func (q *Search) Uncounted() bool {
	if q.unshown || slices.ContainsFunc(q.watched, q.heldBackUncounted) {
		return true
	}
	var ms [2]int64
	var watchedMs int64
	for i := range q.Accounts {
		for j := range q.Accounts[i].Reports {
			r := &q.Accounts[i].Reports[j]
			inSpan := r.Interval().Intersect(q.Span).Length()
			var listed, counted [2]bool
			for k := 0; k < len(r.Received) && inSpan > 0; k++ {
				if t := &r.Received[k]; symptom.Watched(t, r.Hidden.On()) && (showsDamage(t) || !q.wasOff(t, r)) {
					medium := min(t.Kind, report.Video) - report.Audio
					listed[medium], counted[medium] = true, counted[medium] || showsDamage(t)
				}
			}
			for medium := range ms {
				if listed[medium] && !counted[medium] {
					ms[medium] += inSpan
				}
			}
			watchedMs += inSpan
		}
	}
	return max(ms[0], ms[1]) > min(2*connectMs, watchedMs/2)
}

// wasOff reports whether a received track's sender had it off for most of a report, so that there was nothing to count.
func (q *Search) wasOff(t *report.Received, r *account.Placed) bool {
	from := q.Senders[t.From]
	return from != nil && 2*from.timesOf(window.Stream{From: t.From, Track: t.Track, Kind: t.Kind}).off.Overlap(r.Interval()) > r.Interval().Length()
}

func (q *Search) heldBackUncounted(camera window.Stream) bool {
	own := q.Senders[q.Person]
	limited := timesWhen(own.outputOf(camera), func(o *output) bool { return o.limited == report.LimitCPU || o.limited == report.LimitBandwidth })
	return own.countsNoFrames(camera) && max(limited.Overlap(q.Span), own.cutBack(camera).Overlap(q.Span)) >= LongMs
}

// showsDamage reports whether a track's numbers would show it. Frames that arrive may not be shown, and no freeze is booked of a picture that stays away.
func showsDamage(t *report.Received) bool {
	if t.Kind != report.Audio {
		return t.FramesDecoded.Known()
	}
	return t.Packets.Known() && t.Lost.Known() || t.ConcealedMs.Known() || t.SilentConcealedMs.Known()
}
