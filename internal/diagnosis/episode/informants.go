package episode

import (
	"maps"
	"slices"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/report"
)

// An audience's counts do not say what it was told of a mute. But a platform tells all viewers alike, so a few of those who
// were hit can speak for the rest. These informants are read just as their own tickets would read them (hearsay_mutes.go).

const (
	// informants is how many speak for an audience, so that one broken client does not.
	informants = 3
	// inquiryMs of their reports are read at once, as a sender who mutes once soon does so again.
	inquiryMs = 120_000
	// mostInquiries bounds a search, as a client can name any number of senders. It is twice what an hour of mutes takes.
	mostInquiries = 64
)

// informant is all that one session watched.
type informant []*viewing

func (in informant) on(stream window.Stream) *viewing {
	if i, found := slices.BinarySearchFunc(in, stream, (*viewing).Compare); found {
		return in[i]
	}
	return nil
}

func (in informant) wasTold() bool {
	return slices.ContainsFunc(in, func(v *viewing) bool { return len(v.mutedByHearsay(nil)) > 0 })
}

// inquire reads the first few of some who were hit. It stops once most of them are known to have heard of no mute.
func (q *Search) inquire(hit []window.Sufferer, ends clock.Span) (all []informant, _ error) {
	untold := 0
	for i := 0; i < min(len(hit), informants) && 2*untold < informants; i++ {
		who := hit[i].Participant
		accounts, err := q.fetchOthers(Question{People: []string{who}, Ends: ends, Sampled: map[string][]string{who: {hit[i].Session}}, Juror: who})
		if err != nil {
			return nil, err
		}
		var in informant
		for _, a := range cleaned(accounts) {
			if a.Session.ID == hit[i].Session {
				in = viewingsOf(&a)
			}
		}
		if !in.wasTold() {
			untold++
		}
		all = append(all, in)
	}
	return all, nil
}

// toldOf returns when informants had heard that a stream was off, and when enough of them watched it to know.
// It takes two, who are most of them. One viewer's word counts only while the stream has no other.
func toldOf(h *hearers, all []informant) (told, watched spans) {
	var muted, watching []spans
	for _, in := range all {
		if v := in.on(h.Stream); v != nil {
			muted, watching = append(muted, v.mutedByHearsay(nil)), append(watching, v.timesWhen(anyReport))
		}
	}
	return h.borneOut(muted), h.borneOut(watching)
}

// hearers is one stream's audience on all relays.
type hearers struct {
	window.Stream
	// several is when it was more than one viewer.
	several spans
	// suspect has the seconds that a mute might explain, in order.
	suspect []hitSecond
	// asked is the time of which informants have spoken, by the relay that they were drawn from.
	asked map[string]spans
}

// hitSecond names the two relays on which most were hit, if they are enough to give all informants. Otherwise it names "", which is all relays.
// A relay that has failed passes on no news of a mute, so its viewers alone cannot deny one.
type hitSecond struct {
	clock.Span
	relays []string
}

// nextRelay returns where informants on a second are still to be drawn from.
func (h *hearers) nextRelay(second hitSecond) (relay string, open bool) {
	spoken := 0
	for _, asked := range h.asked {
		if asked.Overlap(second.Span) > 0 {
			spoken++
		}
	}
	for _, relay := range second.relays {
		if h.asked[relay].Overlap(second.Span) == 0 {
			return relay, spoken < len(second.relays)
		}
	}
	return "", false
}

// hearersOf sums up the series of one stream. A second in which one or two of many were hit is their own matter.
func hearersOf(grid *window.Grid, all []window.Series) *hearers {
	type sum struct {
		watchedMs, hitMs int64
		mayBeMute        bool
		// worst has the two relays on which most were hit, and worstMs how many.
		worst   [2]string
		worstMs [2]int64
	}
	sums := map[int64]sum{}
	for _, series := range all {
		for _, c := range series.Cells {
			s, hitMs := sums[c.Step], c.HitMs+c.QuietMs
			s.watchedMs, s.hitMs, s.mayBeMute = s.watchedMs+c.WatchedMs, s.hitMs+hitMs, s.mayBeMute || mayBeMute(c)
			switch {
			case hitMs < severalMs:
			case hitMs > s.worstMs[0]:
				s.worst, s.worstMs = [2]string{series.Relay, s.worst[0]}, [2]int64{hitMs, s.worstMs[0]}
			case hitMs > s.worstMs[1]:
				s.worst[1], s.worstMs[1] = series.Relay, hitMs
			}
			sums[c.Step] = s
		}
	}
	h := &hearers{Stream: all[0].Stream, asked: map[string]spans{}}
	for _, step := range slices.Sorted(maps.Keys(sums)) {
		s, second := sums[step], secondOf(grid, window.Cell{Step: step})
		if s.watchedMs >= leastSharedMs {
			h.several = appendSpan(h.several, second)
		}
		if s.mayBeMute && (s.hitMs >= severalMs || 2*s.hitMs > s.watchedMs) {
			h.suspect = append(h.suspect, hitSecond{second, s.worst[:1+one(s.worstMs[1] > 0)]})
		}
	}
	return h
}

// borneOut returns the times that two informants give, or one who was the whole audience.
func (h *hearers) borneOut(each []spans) spans {
	var times []clock.Span
	for i, one := range each {
		times = append(times, one.minus(h.several)...)
		for _, other := range each[:i] {
			times = append(times, one.within(other)...)
		}
	}
	return unite(times)
}

// hearersOfUnheard returns the audiences of those streams that may have been muted, and whose senders make no reports.
func (q *Search) hearersOfUnheard(grid *window.Grid, all []window.Series) (audiences []*hearers) {
	for len(all) > 0 {
		n := 1
		for n < len(all) && all[n].Stream == all[0].Stream {
			n++
		}
		suspect := func(s window.Series) bool { return slices.ContainsFunc(s.Cells, mayBeMute) }
		if !q.Senders[all[0].From].speaksForItself() && slices.ContainsFunc(all[:n], suspect) {
			audiences = append(audiences, hearersOf(grid, all[:n]))
		}
		all = all[n:]
	}
	return audiences
}

// learnHearsay finds out when the audience was told that senders who make no reports had their tracks off. The grid has steps of a second.
func (q *Search) learnHearsay(grid *window.Grid, all []window.Series) error {
	audiences, inquiries := q.hearersOfUnheard(grid, all), 0
	for _, h := range audiences {
		for _, second := range h.suspect {
			for range second.relays {
				relay, open := h.nextRelay(second)
				if !open || q.hearsay[h.Stream].Overlap(second.Span) > 0 || inquiries == mostInquiries {
					break
				}
				inquiries++
				found, err := q.informantsOn(h.Stream, relay, second.Span)
				if err != nil {
					return err
				}
				h.asked[relay] = unite(append(h.asked[relay], second.Span))
				for _, other := range audiences {
					told, watched := toldOf(other, found)
					q.noteHearsay(other.Stream, told)
					other.asked[relay] = unite(append(other.asked[relay], watched...))
				}
			}
		}
	}
	return nil
}

func mayBeMute(c window.Cell) bool { return spiking(c) || hitsMinority(c, 1) }

// informantsOn reads some of the viewers who lacked a stream in one second.
func (q *Search) informantsOn(stream window.Stream, relay string, second clock.Span) ([]informant, error) {
	moment := window.Moment{At: (second.From + second.To) / 2, Limit: SampledPeers, Relay: relay, Until: q.Reads.To, Sending: []window.Stream{stream}}
	answer, err := q.ask(&window.Query{Moments: []window.Moment{moment}})
	if err != nil {
		return nil, err
	}
	hit := slices.DeleteFunc(slices.Clone(answer.Moments[0].Sufferers), func(s window.Sufferer) bool {
		return !slices.Contains(s.Streams, stream) || len(s.Streams) > window.MaxWitnessTracks
	})
	return q.inquire(hit, second.Widen(LullMs, inquiryMs))
}

func (q *Search) noteHearsay(stream window.Stream, told spans) {
	if len(told) > 0 {
		q.hearsay[stream] = unite(append(told, q.hearsay[stream]...))
	}
}

// Hearsay returns when, by what their viewers were told, the streams of some senders who make no reports had nothing to lose.
// It holds a grid of the span's seconds in memory.
func Hearsay(room Room, senders []string, span clock.Span) (map[window.Stream]Airtime, error) {
	q, grid := NewSearch(room, "", span), AudienceGrid(span)
	grid.From = senders
	series, err := q.await(q.askSoon(grid))
	if err == nil {
		err = q.read(senders, q.Reads)
	}
	if err == nil {
		err = q.learnHearsay(&grid, grid.WithoutFlood(series))
	}
	airtimes := map[window.Stream]Airtime{}
	for stream, off := range q.hearsay {
		if stream.Kind != report.Audio {
			off = untilPictureIsBack(off)
		}
		airtimes[stream] = Airtime{Off: off}
	}
	return airtimes, err
}

// DoubtHeld marks those of an audience's episodes as doubtful that their viewers' own tickets would, as they were told that the
// tracks were off. The episodes are the subject's.
func (q *Search) DoubtHeld(subject Subject, episodes []*Episode) error {
	episodes = slices.DeleteFunc(slices.Clone(episodes), func(s *Episode) bool { return s.Doubtful || !s.silent() })
	if len(episodes) == 0 {
		return nil
	}
	sample := q.sampleOf(subject)
	for !q.choose(sample) {
		if _, err := q.askMoments(&window.Query{Moments: []window.Moment{sample.moment}}); err != nil {
			return err
		}
	}
	all, err := q.inquire(sample.hit, (&Group{Episodes: episodes}).Span().Widen(0, report.DefaultDur))
	for _, s := range episodes {
		s.Doubtful = !slices.ContainsFunc(s.streams, func(stream window.Stream) bool {
			return q.Senders[s.From].failing(stream).Overlap(s.Span) > 0 || !heldFrom(all, stream, s.Span)
		})
	}
	return err
}

// heldFrom reports whether at least half of the informants who had a silence of a stream in a span were told that it was off.
func heldFrom(all []informant, stream window.Stream, span clock.Span) bool {
	held, silent := 0, 0
	for _, in := range all {
		var silence []sample
		if v := in.on(stream); v != nil {
			silence = slices.DeleteFunc(slices.Clone(v.samples), func(b sample) bool { return !b.Dark() || !b.span.Overlaps(span) })
		}
		if len(silence) == 0 {
			continue
		}
		silent++
		if heldByHearsay(silence) {
			held++
		}
	}
	return held > 0 && 2*held >= silent
}
