package episode

import (
	"slices"

	"example.com/freezeframe/internal/diagnosis/stat"
	"example.com/freezeframe/internal/diagnosis/symptom"
	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/report"
)

// A tab in the background reports once a minute. That report says how much of each sender's speech was lost, and not when.
// A minute can hold several faults, in the span and outside it, and witnesses who are asked about all of it show the marks of all at once.
// But whatever failed the others on the same relay, they have dated to the second. So the report is read as two accounts.
// One has as much of its loss as those others' explains, in their seconds. The other has the rest, which stays undated and can only be the viewer's own.

const (
	// A hidden app's report of over backgroundReportMs can hold faults that have nothing to do with each other.
	backgroundReportMs = 3 * LongMs
	// A second is shared if sharedExcessPercent more of the relay's viewers were hit in it than in the report's calm seconds.
	// Other tabs' long reports count as hit in those too.
	sharedExcessPercent = 25
	// One viewer loses up to unluckyPercent of what the average victim of the same fault does, and no less than luckyPercent of what the average viewer does.
	unluckyPercent = 130
	luckyPercent   = 33
	// speechPacketMs is the speech in an ordinary packet.
	speechPacketMs = 1000 / symptom.OrdinaryAudioPPS
)

// inventedIn is the ms of speech that a track's decoder made up, and 0 if it does not say or the track was not listened to throughout.
func inventedIn(t *report.Received) int64 {
	if t.Kind != report.Audio || t.EverPaused() || !t.ConcealedMs.Known() || !t.Packets.Known() {
		return 0
	}
	return min(report.MaxDur, max(0, count(t.ConcealedMs))+max(0, count(t.SilentConcealedMs)))
}

// needsDating reports whether a report is a background tab's, reaches into the span, and lacks enough speech to notice.
func needsDating(r *account.Placed, span clock.Span) bool {
	long := r.Hidden.On() && r.Interval().Length() > backgroundReportMs
	return long && r.Relay != "" && r.Interval().Overlaps(span) && slices.ContainsFunc(r.Received, func(t report.Received) bool { return inventedIn(&t) >= NoticeMs })
}

// askNeighbours has the next round ask what the others on a session's relay lost during those of its reports that need dating.
// It returns nil if none does, and otherwise adds what they may have lost to the suspected losses.
func (q *Search) askNeighbours(a *account.Account, suspected *[]Loss) *pendingGrid {
	var grid window.Grid
	for i := range a.Reports {
		r := &a.Reports[i]
		if !needsDating(r, q.Span) || grid.Relay != "" && r.Relay != grid.Relay {
			continue
		}
		grid.Span, grid.Relay = grid.Span.Cover(r.Interval()), r.Relay
		for j := range r.Received {
			if t := &r.Received[j]; inventedIn(t) > 0 {
				grid.From = append(grid.From, t.From)
				*suspected = append(*suspected, Loss{Stream: streamOf(t), Span: r.Interval(), LostMs: inventedIn(t)})
			}
		}
	}
	if grid.Span = grid.Span.Intersect(q.Reads.Widen(-report.DefaultDur, -window.Reach-report.DefaultDur)); grid.Span.Empty() {
		return nil
	}
	slices.Sort(grid.From)
	grid.From = slices.Compact(grid.From)
	return q.askSoon(grid)
}

func streamOf(t *report.Received) window.Stream {
	return window.Stream{From: t.From, Track: t.Track, Kind: t.Kind}
}

// sharedLoss is what a relay's viewers lost of one stream together, during a long report.
type sharedLoss struct {
	// seconds has what the average viewer lost in each, and averageMs is their sum.
	seconds   []Loss
	averageMs int64
	// mostMs is the most that it can have cost one of them.
	mostMs int64
	// witnessed is the time on which enough of them have reported.
	witnessed spans
}

func sharedLossIn(grid *window.Grid, all []window.Series, stream window.Stream, during clock.Span) (shared sharedLoss) {
	at := slices.IndexFunc(all, func(s window.Series) bool { return s.Stream == stream && s.Relay == grid.Relay })
	if at < 0 {
		return shared
	}
	var fullestMs int64
	for _, c := range all[at].Cells {
		fullestMs = max(fullestMs, c.WatchedMs)
	}
	// It takes two neighbours. The counts have the long report itself too, but only in its last seconds.
	twoMs := func(c window.Cell) int64 {
		return leastSharedMs + secondOf(grid, c).Intersect(clock.Span{From: during.To - window.Reach, To: during.To}).Length()
	}
	// Those in trouble are the first to report, so a second on which few have says nothing.
	const quorumOneIn = 4
	var cells []window.Cell
	var hitPercents []int64
	for _, c := range all[at].Cells {
		if c.WatchedMs >= max(twoMs(c), fullestMs/quorumOneIn) && secondOf(grid, c).Overlaps(during) {
			cells, hitPercents = append(cells, c), append(hitPercents, stat.Percent(c.HitMs, c.WatchedMs))
			shared.witnessed = appendSpan(shared.witnessed, secondOf(grid, c))
		}
	}
	if len(cells) == 0 {
		return shared
	}
	leastPercent := sharedFromPercent(hitPercents)
	manyHit := func(c window.Cell) bool {
		return c.HitMs >= twoMs(c) && stat.Percent(c.HitMs, c.WatchedMs) >= leastPercent
	}
	for i, c := range cells {
		second := secondOf(grid, c)
		switch {
		case manyHit(c):
			shared.add(second, c, c.HitMs)
			// A fault that is still on where the grid must end may have lasted as long as the report.
			for second.To >= grid.Span.To && second.To < during.To {
				second = second.Widen(-1000, 1000)
				shared.add(second, c, c.HitMs)
			}
		case slices.ContainsFunc(cells[max(0, i-1):min(len(cells), i+2)], manyHit):
			// A fault begins and ends within a second, and so hits only some reports in it.
			shared.add(second, c, c.WatchedMs)
		}
	}
	return shared
}

// add notes a second in which the viewers fared as in a cell. Its loss was that of victims who reported on so many ms.
func (s *sharedLoss) add(second clock.Span, c window.Cell, victimsMs int64) {
	lostMs := max(0, c.LostMs-c.QuietMs)
	average := Loss{Span: second, LostMs: lostMs * 1000 / c.WatchedMs}
	s.seconds, s.averageMs = append(s.seconds, average), s.averageMs+average.LostMs
	s.mostMs += min(1000, lostMs*1000/victimsMs*unluckyPercent/100)
}

// apportioned is a session's account, read as two.
type apportioned struct {
	// dated has a report for each second of a long one, and undated only what is left of the long ones.
	dated, undated account.Account
	// shared is when the neighbours lost any of the streams, and unwitnessed when they have not told.
	shared, unwitnessed spans
}

// episodesAsDated returns a session's episodes, as its neighbours date them if they can.
// It also returns the viewings whose losses may lie in the span, which are not those that the neighbours put outside it.
func (q *Search) episodesAsDated(a *account.Account, viewings []*viewing, neighbours *pendingGrid) ([]*Episode, []*viewing, error) {
	asReported, err := q.episodesOfSession(viewings)
	if err != nil || neighbours == nil {
		return asReported, viewings, err
	}
	series, err := q.await(neighbours)
	if err != nil {
		return nil, nil, err
	}
	p := apportion(a, q.Span, &neighbours.Grid, series)
	if len(p.shared) == 0 {
		return asReported, viewings, nil
	}
	shared, seconds, rest := unite(p.shared).widen(report.DefaultDur), viewingsOf(&p.dated), viewingsOf(&p.undated)
	dated, err := q.episodesOfSession(seconds)
	if err != nil {
		return nil, nil, err
	}
	for _, s := range dated {
		s.DatedByOthers = shared.Overlap(s.Span) > 0
	}
	undated, err := q.episodesOfSession(rest)
	for _, s := range undated {
		s.part, s.sharedApart, s.Unwitnessed = privatePart, shared, p.unwitnessed.Overlap(s.Reported()) > LongMs
	}
	q.UndatedOwnMs += mostUndatedIn(rest, q.Span)
	if shared.Overlap(q.Span) == 0 {
		viewings = slices.Concat(seconds, rest)
	}
	return append(dated, undated...), viewings, err
}

// mostUndatedIn is the most that the reports which lie only partly in a span can have lost in it.
func mostUndatedIn(viewings []*viewing, span clock.Span) (ms int64) {
	for _, v := range viewings {
		for _, b := range v.within(span) {
			if inside := b.span.Intersect(span); inside != b.span {
				ms += min(b.lostMs, inside.Length())
			}
		}
	}
	return ms
}

// LeftOver reports whether the episode is what the neighbours' losses leave unexplained of a long report.
func (s *Episode) LeftOver() bool { return len(s.sharedApart) > 0 }

func apportion(a *account.Account, span clock.Span, grid *window.Grid, series []window.Series) *apportioned {
	p := &apportioned{dated: account.Account{Session: a.Session}, undated: account.Account{Session: a.Session}}
	for i := range a.Reports {
		r, parts := &a.Reports[i], a.Reports[i:i+1]
		if needsDating(r, span) && r.Relay == grid.Relay {
			if seconds := p.divide(r, grid, series); seconds != nil {
				parts = seconds
			}
		}
		added := int64(len(p.dated.Reports) - i)
		for j, part := range parts {
			part.Seq += added + int64(j)
			p.dated.Reports = append(p.dated.Reports, part)
		}
	}
	return p
}

// divide returns a long report's seconds, and notes what is left of it. It returns nil if the neighbours explain none of its loss.
func (p *apportioned) divide(r *account.Placed, grid *window.Grid, series []window.Series) []account.Placed {
	shared := make([]sharedLoss, len(r.Received))
	// A fault of the viewer's own takes about as much of every sender, so the least that any of them leaves unexplained is such a fault's.
	ownMs := int64(report.MaxDur)
	for i := range r.Received {
		if t := &r.Received[i]; t.Kind == report.Audio && !t.EverPaused() {
			shared[i] = sharedLossIn(grid, series, streamOf(t), r.Interval())
			ownMs = min(ownMs, max(0, inventedIn(t)-shared[i].mostMs))
		}
	}
	seconds, rest := secondsOf(r), *r
	rest.Received = slices.Clone(r.Received)
	var times, witnessed spans
	for i, s := range shared {
		t := &r.Received[i]
		datedMs := min(inventedIn(t)-ownMs, s.mostMs)
		if s.averageMs == 0 || stat.Percent(datedMs, s.averageMs) < luckyPercent {
			continue
		}
		datedMs = s.spread(datedMs, t, i, seconds)
		rest.Received[i] = partOf(t, inventedIn(t)-datedMs, count(t.Packets)+datedMs/speechPacketMs)
		for _, second := range s.seconds {
			times = append(times, second.Span)
		}
		witnessed = append(witnessed, s.witnessed...)
	}
	if len(times) == 0 {
		return nil
	}
	p.undated.Reports, p.shared = append(p.undated.Reports, rest), append(p.shared, times...)
	p.unwitnessed = append(p.unwitnessed, spans{r.Interval()}.minus(unite(witnessed))...)
	return seconds
}

// secondsOf cuts a long report into reports of about a second, in which nothing is lost. Only the last says what was measured at the end.
func secondsOf(r *account.Placed) []account.Placed {
	whole := r.Interval()
	n := whole.Length() / report.DefaultDur
	seconds := make([]account.Placed, n)
	for i := range n {
		from, to := whole.From+whole.Length()*i/n, whole.From+whole.Length()*(i+1)/n
		second := &seconds[i]
		second.Report = report.Report{Seq: r.Seq, T: r.T - (whole.To - to), Dur: report.N(to - from), Relay: r.Relay, Hidden: r.Hidden}
		// The neighbours' seconds begin on the clock's, and these anywhere in between.
		second.At = clock.Placement{End: to, Err: max(r.At.Err, VagueErrMs)}
		for j := range r.Received {
			t := &r.Received[j]
			whileWell := (count(t.Packets) + inventedIn(t)/speechPacketMs) * (to - from) / whole.Length()
			second.Received = append(second.Received, partOf(t, 0, whileWell))
		}
	}
	last := &seconds[n-1]
	last.RTT, last.Connection, last.UnheardMs, last.Last = r.RTT, r.Connection, r.UnheardMs, r.Last
	return seconds
}

// spread books some ms of a track's loss in those of a report's seconds in which it was shared, and returns how many found room there.
func (s *sharedLoss) spread(ms int64, t *report.Received, track int, seconds []account.Placed) (bookedMs int64) {
	var owedMs int64
	for i := range seconds {
		during, into := seconds[i].Interval(), &seconds[i].Received[track]
		at := slices.IndexFunc(s.seconds, func(l Loss) bool { return l.Span.Contains((during.From + during.To) / 2) })
		if at < 0 {
			continue
		}
		// A light fault takes a syllable now and then. Spread evenly, it would pass for hiccups.
		if owedMs += s.seconds[at].LostMs * ms / s.averageMs; owedMs <= symptom.HiccupMs+speechPacketMs {
			continue
		}
		if stat.Percent(owedMs, during.Length()) >= 100-lossyDeficitPercent {
			*into = partOf(t, during.Length(), 0)
			into.Lost = scaled(t.Lost, 0, 1) // an outage leaves no packet by which to count the lost ones
		} else {
			*into = partOf(t, owedMs, max(1, count(into.Packets)-owedMs/speechPacketMs))
		}
		bookedMs, owedMs = bookedMs+owedMs, 0
	}
	return bookedMs
}

// partOf returns a track of speech with only some of its loss, and with so many packets. Any other track is only listed.
func partOf(t *report.Received, lostMs, packets int64) report.Received {
	part := report.Received{Track: t.Track, From: t.From, Kind: t.Kind, Paused: t.Paused, WasPaused: t.WasPaused}
	if t.Kind == report.Audio && t.Packets.Known() && t.ConcealedMs.Known() {
		part.Packets, part.Lost = report.N(packets), scaled(t.Lost, lostMs, inventedIn(t))
		part.ConcealedMs, part.SilentConcealedMs = report.N(lostMs), scaled(t.SilentConcealedMs, 0, 1)
	}
	return part
}

// scaled is a share of a count, if that is known.
func scaled(n report.Num, part, whole int64) report.Num {
	if !n.Known() {
		return n
	}
	return report.N(max(0, count(n)) * part / max(1, whole))
}

// Undated reports whether the episode lies somewhere in reports so long that they can hold faults which have nothing to do with each other.
func (s *Episode) Undated() bool { return s.Coarse && s.Reported().Length() > backgroundReportMs }

// HitAtOneTime reports whether many of the witnesses of an undated episode were hit at any one moment: of those on its relay, and of the rest.
// In a minute many have some trouble of their own, so that alone does not show that they shared anything.
func (h *Group) HitAtOneTime() (near, elsewhere bool) {
	var compared [2]int
	for _, t := range h.Answer.Turnouts {
		compared[one(t.Relay != h.Probe.Near)] += t.Compared
	}
	var percents [2][]int64
	for tick, all := range h.Answer.All {
		if h.Probe.Core>>tick&1 != 0 {
			for where, hit := range [...]int32{h.Answer.Near[tick], all - h.Answer.Near[tick]} {
				percents[where] = append(percents[where], stat.Percent(int64(hit), int64(compared[where])))
			}
		}
	}
	return peaks(percents[0]), peaks(percents[1])
}

// peaks reports whether some moment's percentage of people who were hit is well above that of the calm ones.
// A fault that lasts all the time has no calm ones, and shows by more being hit at every moment than have trouble of their own.
func peaks(hitPercents []int64) bool {
	if len(hitPercents) == 0 {
		return false
	}
	return slices.Max(hitPercents) >= sharedFromPercent(hitPercents) || stat.Median(slices.Clone(hitPercents)) >= MinorityPercent
}

// sharedFromPercent is how many of some people must be hit at one moment to have shared a fault, given how many were at each.
func sharedFromPercent(hitPercents []int64) int64 {
	calm := slices.Sorted(slices.Values(hitPercents))[len(hitPercents)/4]
	return min(calm, MostPercent) + sharedExcessPercent
}

// LostPacketsInBackground reports whether a long report of the person's, which reaches into the span, lacks two seconds' packets of a picture that was not shown.
// Some decoders book nothing for an outage, and a minute's count of speech hides one among the pauses, so that may be all that is left of it.
func (q *Search) LostPacketsInBackground() bool {
	lostSeconds := func(r *account.Placed) bool {
		long := r.Hidden.On() && r.Interval().Length() > backgroundReportMs && r.Interval().Intersect(q.Span).Length() > LongMs
		return long && slices.ContainsFunc(r.Received, func(t report.Received) bool {
			lost, came := count(t.Lost), count(t.Packets)
			return t.Kind != report.Audio && came > 0 && lost*r.Interval().Length() >= (lost+came)*2*report.DefaultDur
		})
	}
	return slices.ContainsFunc(q.Accounts, func(a account.Account) bool { return hasReport(&a, lostSeconds) })
}
