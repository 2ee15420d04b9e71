package episode

import (
	"slices"

	"example.com/freezeframe/internal/diagnosis/symptom"
	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/report"
)

// Sender is one participant as a sender: their sessions, less those that only watch while another sends.
// A nil Sender is a sender of whom nothing is known.
type Sender struct {
	accounts []*account.Account
	// bystanders are the sessions that had all their tracks off, beside one that had some on.
	bystanders []*account.Account
	// reported is when their reports say what they sent.
	reported spans
	// stats remembers its answers, as each episode in a gallery asks every sender about much the same time.
	stats  map[statsQuestion]SenderStats
	breaks map[*account.Account]*breaks
	tracks trackCache
	// claimed is the sessions whose mutes are not believed, with those mutes. It is nil if there are none.
	claimed *Sender
	// parts are the same sender without some devices.
	parts map[string]*Sender
}

func sends(a *account.Account) bool {
	return hasReport(a, func(r *account.Placed) bool { return len(r.Sent) > 0 })
}

// hasReport reports whether one of an account's reports passes a test. It copies none, as each is some hundred bytes.
func hasReport(a *account.Account, test func(*account.Placed) bool) bool {
	for i := range a.Reports {
		if test(&a.Reports[i]) {
			return true
		}
	}
	return false
}

func sendersOf(accounts []account.Account) map[string]*Sender {
	sources := map[string]*Sender{}
	for i := range accounts {
		a := &accounts[i]
		if sources[a.Session.Participant] == nil {
			sources[a.Session.Participant] = &Sender{}
		}
		s := sources[a.Session.Participant]
		s.accounts = append(s.accounts, a)
	}
	for _, s := range sources {
		if slices.ContainsFunc(s.accounts, sends) {
			s.accounts = slices.DeleteFunc(s.accounts, func(a *account.Account) bool { return len(a.Reports) > 0 && !sends(a) })
		}
		s.setClaimsAside()
		s.accounts, s.bystanders = withoutBystanders(s.accounts)
		s.forgetPast()
		s.noteReported()
	}
	return sources
}

func (s *Sender) noteReported() {
	var heard []clock.Span
	for _, a := range s.accounts {
		for i := range a.Reports {
			if r := &a.Reports[i]; len(r.Sent) > 0 && !allOffAfterHang(a, i) {
				blur := min(int64(r.At.Err), window.Blur)
				heard = appendSpan(heard, r.Interval().Widen(VagueErrMs+blur, blur))
			}
		}
	}
	s.reported = unite(heard)
}

// forgetPast drops the silent sessions that began before any that reported, as a standing room has many. With no reports, one is enough.
func (s *Sender) forgetPast() {
	earliest := clock.Always.To
	for _, a := range s.accounts {
		if extent, _ := extentOf(a); len(a.Reports) > 0 {
			earliest = min(earliest, extent.From-gapMs)
		}
	}
	if earliest == clock.Always.To {
		s.accounts = s.accounts[:1]
		return
	}
	s.accounts = slices.DeleteFunc(s.accounts, func(a *account.Account) bool { return len(a.Reports) == 0 && a.Session.JoinedAt < earliest })
}

func (s *Sender) ReportedOn(span clock.Span) bool {
	return s != nil && 4*s.reported.Overlap(span) >= 3*span.Length()
}

// streams lists what the sender was sending during the span.
func (s *Sender) streams(span clock.Span) (streams []window.Stream) {
	if !s.ReportedOn(span) {
		return nil
	}
	a := s.SessionAt(span)
	for i := range a.Reports {
		if r := &a.Reports[i]; r.Interval().Overlaps(span) && len(r.Sent) > len(streams) {
			streams = streams[:0]
			for _, t := range r.Sent {
				streams = append(streams, window.Stream{From: a.Session.Participant, Track: t.Track, Kind: t.Kind})
			}
		}
	}
	return streams
}

// sentIn is firstLive for an id. It has a loop of its own, as each of a sender's passes calls it for every report.
func sentIn(r *account.Placed, track string) (found *report.Sent) {
	for i := range r.Sent {
		switch t := &r.Sent[i]; {
		case t.Track != track:
		case !t.Muted.On():
			return t
		case found == nil:
			found = t
		}
	}
	return found
}

// firstLive returns a sent track that passes the test, and one that is on if there is any. A client that publishes a track anew may still list the old one, as muted.
func firstLive(r *account.Placed, test func(*report.Sent) bool) (found *report.Sent) {
	for i := range r.Sent {
		switch t := &r.Sent[i]; {
		case !test(t):
		case !t.Muted.On():
			return t
		case found == nil:
			found = t
		}
	}
	return found
}

// Sources says how streams fared at their senders, by those senders' own accounts.
type Sources struct{ senders map[string]*Sender }

// SourcesOf reads some senders' accounts.
func SourcesOf(senders []account.Account) Sources {
	return Sources{sendersOf(cleaned(slices.Clone(senders)))}
}

// Off returns when a stream was switched off or had nothing to send.
func (all Sources) Off(stream window.Stream) []clock.Span {
	off, sparse := all.senders[stream.From].idle(stream)
	return unite(append(off, sparse...))
}

// Failing returns when a stream was on and in trouble, so that no margin of a switch excuses its loss.
func (all Sources) Failing(stream window.Stream) []clock.Span {
	return all.senders[stream.From].failing(stream)
}

// idle returns when the stream was off, and when it sent only now and then.
func (s *Sender) idle(stream window.Stream) (off, sparse spans) {
	if s == nil {
		return nil, nil
	}
	found := s.timesOf(stream)
	return unite(slices.Concat(found.off, found.opening)), slices.Clone(found.sparse)
}

// opening returns when the stream was off only in that its session had just begun.
func (s *Sender) opening(stream window.Stream) spans {
	if s == nil {
		return nil
	}
	found := s.timesOf(stream)
	return found.opening.minus(found.off)
}

func (s *Sender) findIdle(stream window.Stream, starved spans) (off, opening, sparse spans) {
	find := s.finder(stream)
	var senders []*account.Account
	var offs, openings, sparses, live, dead []clock.Span
	var air onAir
	for _, a := range s.accounts {
		if len(s.reported) == 0 && len(a.Reports) > 0 {
			// Reports that do not say what was sent still say when the sender came and went.
			senders = append(senders, a)
			for i := range a.Reports {
				live = appendSpan(live, a.Reports[i].Interval())
			}
		}
		if !carries(a, find) {
			continue
		}
		senders, dead = append(senders, a), append(dead, deadIn(a, find, Several)...)
		var switched, opened []clock.Span
		surelyAfter, reconnecting := clock.Always.From, reconnectionsIn(a, find)
		for i := range a.Reports {
			r := &a.Reports[i]
			interval, t := r.Interval(), find(r)
			slack := switchMs + min(int64(r.At.Err), window.Blur)
			wide := interval.Widen(slack, slack)
			if !isLive(t) {
				// Flags are as at a report's end, so the state may have lasted through most of the next.
				wide.To += nextDur(a, i)
			}
			if i > 0 && a.Reports[i-1].Seq != r.Seq-1 && isLive(find(&a.Reports[i-1])) {
				// Nothing says that it went off in the missing reports, so no error of the clocks may excuse their time.
				surelyAfter = interval.From + 2*(slack-switchMs)
			}
			if hang := hangIn(a, i); !hang.Empty() && wasOn(a, i, find) {
				surelyAfter = max(surelyAfter, hang.To-switchMs+2*(slack-switchMs))
			}
			switch {
			case t == nil && 2*reconnecting.Overlap(interval) > interval.Length():
			case t == nil || t.EverMuted():
				wide.From = max(wide.From, surelyAfter)
				if !wide.Empty() {
					switched = appendSpan(switched, wide)
				}
			case gaveNothing(t, r), 2*starved.Overlap(interval) > interval.Length():
			case hasNothing(t, r):
				switched = append(switched, interval.Widen(slack+report.DefaultDur, slack+report.DefaultDur))
			case isSparse(t, interval.Length()):
				sparses = appendSpan(sparses, interval.Widen(slack, slack))
			}
			if r.Seq == 0 {
				// Viewers may list a track some time before its first frame.
				opened = append(opened, clock.Span{From: interval.From - slack - keyFrameMs, To: interval.From + report.DefaultDur + slack})
			}
			if len(s.accounts) > 1 { // only another session can end an absence
				live = append(live, interval)
			}
		}
		// A track that comes back under another id is off from then on, and no earlier.
		switched = unite(switched).minus(reconnecting)
		offs, openings = append(offs, switched...), append(openings, opened...)
		if len(s.accounts) > 1 {
			air.add(a, find, unite(slices.Concat(switched, opened)))
		}
	}
	on := air.times(s.accounts)
	return unite(append(unite(offs).minus(on), s.absences(senders, unite(live))...)), unite(openings).minus(on), unite(sparses).minus(unite(dead))
}

// deadTimes returns when, by the sender's own account, the device behind a stream gave nothing.
func (s *Sender) deadTimes(stream window.Stream) spans {
	if s == nil {
		return nil
	}
	return slices.Clone(s.timesOf(stream).dead())
}

func (s *Sender) findDead(stream window.Stream) spans {
	var dead []clock.Span
	find := s.finder(stream)
	for _, a := range s.accounts {
		dead = append(dead, deadIn(a, find, Several)...)
		for i := range a.Reports {
			if t := find(&a.Reports[i]); t != nil && gaveNothing(t, &a.Reports[i]) {
				dead = append(dead, a.Reports[i].Interval())
			}
		}
	}
	return unite(dead).bridge(VagueErrMs)
}

// deadIn returns when a microphone sent no packet for so many reports running, though it is of a kind that trickles through a pause.
func deadIn(a *account.Account, find finder, reports int) (dead []clock.Span) {
	trickles, trickled, silent := 0, false, 0
	for i := range a.Reports {
		t := find(&a.Reports[i])
		if t == nil || t.Kind != report.Audio || !t.Packets.Known() || t.EverMuted() {
			trickles, silent = 0, 0
			continue
		}
		switch pps := rate(t.Packets, a.Reports[i].Interval().Length()); {
		case pps == 0:
			trickles, silent = 0, silent+1
			if silent >= reports {
				dead = append(dead, a.Reports[i+1-reports].Interval().Cover(a.Reports[i].Interval()))
			}
		case pps <= pausePackets*1000:
			trickles, silent = trickles+1, 0
			trickled = trickled || trickles > 1
		default:
			trickles, silent = 0, 0
		}
	}
	if !trickled {
		return nil
	}
	return dead
}

// absences returns the times after the sessions that sent a stream had ended, and before another sent it.
// A session has ended once it says so, or once its participant sends from a later one.
func (s *Sender) absences(senders []*account.Account, live spans) (gone []clock.Span) {
	for _, a := range senders {
		last := &a.Reports[len(a.Reports)-1]
		absence := clock.Span{From: clock.Always.To, To: clock.Always.To}
		if errMs := min(int64(last.At.Err), window.Blur); last.Last.On() {
			absence.From = last.At.End - errMs
			if !hangIn(a, len(a.Reports)-1).Empty() {
				// No error of the clocks may excuse the time of a hang.
				absence.From = last.At.End + 2*errMs
			}
		}
		if later := live.since(last.At.End); len(later) > 0 {
			absence.To = later[0].From
		}
		for _, later := range s.accounts {
			switch joined := later.Session.JoinedAt; {
			case later == a || joined <= last.At.End-gapMs:
			case len(later.Reports) > 0:
				absence.From = min(absence.From, joined)
			default:
				// It may be sending the stream, and has not reported yet.
				absence.To = min(absence.To, joined+keyFrameMs)
			}
		}
		if !absence.Empty() {
			gone = append(gone, absence.Widen(switchMs, switchMs))
		}
	}
	return gone
}

// finder finds a stream in a report.
type finder func(*account.Placed) *report.Sent

func byID(stream window.Stream) finder {
	return func(r *account.Placed) *report.Sent { return sentIn(r, stream.Track) }
}

func carries(a *account.Account, find finder) bool {
	return hasReport(a, func(r *account.Placed) bool { return find(r) != nil })
}

// knows reports whether any of the sender's reports lists the stream's id.
func (s *Sender) knows(stream window.Stream) bool {
	return s != nil && s.trackIDs()[stream.Track]
}

// disowns reports whether the sender is heard from, and sends nothing by that id.
func (s *Sender) disowns(stream window.Stream) bool {
	return s != nil && len(s.reported) > 0 && !s.knows(stream)
}

// finder goes by the stream's id or, if the sender has other names for its tracks, by its kind.
func (s *Sender) finder(stream window.Stream) finder {
	if s.knows(stream) {
		return byID(stream)
	}
	return func(r *account.Placed) *report.Sent {
		return firstLive(r, func(t *report.Sent) bool { return t.Kind == stream.Kind })
	}
}

func nextDur(a *account.Account, i int) int64 {
	if i+1 < len(a.Reports) {
		i++
	}
	return a.Reports[i].Interval().Length()
}

// hasNothing reports whether a screen that is shared had nothing to send. A camera always has.
func hasNothing(t *report.Sent, r *account.Placed) bool {
	return t.Kind == report.Screen && madeNoFrame(t, r) && (t.Limited != report.LimitCPU || r.Hidden.On())
}

// gaveNothing reports whether a device that the user had on was gone. A phone takes the camera from an app in the background, and does not say so.
func gaveNothing(t *report.Sent, r *account.Placed) bool {
	return t.SourceFailed.On() || t.Kind == report.Video && r.Hidden.On() && !t.EverMuted() && r.Seq > 0 && madeNoFrame(t, r)
}

func madeNoFrame(t *report.Sent, r *account.Placed) bool {
	return t.Frames.Known() && t.Frames.Int() <= 0 || !t.Frames.Known() && t.Packets.Known() && rate(t.Packets, r.Interval().Length()) < silentPackets*1000
}

// isSparse reports whether the track may be a screen that seldom changes, or a microphone in a pause.
func isSparse(t *report.Sent, dur int64) bool {
	if t.Kind == report.Audio {
		return !t.Packets.Known() || rate(t.Packets, dur) < silentPackets*1000
	}
	return t.Kind == report.Screen && t.Limited != report.LimitCPU && (!t.Frames.Known() || rate(t.Frames, dur) < symptom.SlideshowFPS*1000)
}
