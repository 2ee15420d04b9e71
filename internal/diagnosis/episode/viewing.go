package episode

import (
	"iter"
	"maps"
	"slices"
	"strings"

	"example.com/freezeframe/internal/diagnosis/stat"
	"example.com/freezeframe/internal/diagnosis/symptom"
	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/internal/lib/slab"
	"example.com/freezeframe/report"
)

// mostCount bounds a count before it is scaled, so that no client's number overflows.
const mostCount = 1 << 30

func count(n report.Num) int64 { return min(max(n.Int(), -mostCount), mostCount) }

// rate is a count per 1000 s, which keeps the fractions of a low rate.
func rate(n report.Num, dur int64) int64 { return max(0, count(n)) * 1_000_000 / max(100, dur) }

// sample is one report's sample of one stream.
type sample struct {
	symptom.Sample
	report *account.Placed
	span   clock.Span
	jitter report.Num
	sign   symptom.Sign
	booked int64
	usual  usual
	// saidMuted says that the viewer had been told that its sender had it off.
	saidMuted bool
	// slowed says that a camera showed only a fraction of its usual frames, which a change of layer does too.
	slowed bool
	// halved says that it showed about half of them or fewer, in a browser that books no freeze.
	halved bool
	// standing says that it is lost as a slideshow which no better time before it shows to be one.
	standing bool
	// delayed says that frames fell as jitter rose, in a browser that books no freeze.
	delayed bool
	// fell says that far fewer packets came than just before, and dipped that the sender's other track fell too.
	fell, dipped bool
	// picture is, for speech, how the same sender's picture fared in that report.
	picture pictureState
	// follows says that the sample before it in the viewing is the report before it.
	follows bool
	// lastKept says that calm samples are skipped after it, and calm that it is one of those that go on from there.
	lastKept, calm bool
	// excused says that there was nothing to lose, sparse that there was little, and lostMs is what was lost.
	excused, sparse bool
	lostMs          int64
}

// usual is a stream's baseline at one viewer.
type usual struct {
	frames, packets, lossPercent, jitter, rtt int64
	known                                     bool
}

// viewing is one session's reports on one stream, for as long as it was watching.
type viewing struct {
	// reach runs from the earliest start of its reports to the latest end.
	reach clock.Span
	window.Stream
	account *account.Account
	// entries has each report on the stream, and samples all but the calm ones that are far from any other.
	entries []entry
	samples []sample
	pace    pace
	// excuses is when there was nothing to lose, as last measured.
	excuses spans
	// away is when the session reported that it was not watching.
	away []clock.Span
	// starting is the first moments after each such time.
	starting []clock.Span
	// connectsBy is until when the stream, just taken up and still silent, may be setting up.
	connectsBy int64
	// doubtful is when the stream went quiet and nobody can say if its sender switched it off.
	doubtful spans
	// booksPause says that the sender's pauses in speech were booked as lost.
	booksPause bool
	// absences is when the reports listed no track of the sender. Unlisted is what was lost in them, and maybeUnlisted what may have been.
	absences                []*absence
	unlisted, maybeUnlisted []Loss
}

// viewingsOf reads an account stream by stream.
func viewingsOf(a *account.Account) []*viewing { return readViewings(a, calmMargin, nil) }

// readViewings takes the samples' memory from a slab, which may be nil.
func readViewings(a *account.Account, margin int, memory *slab.Slab[sample]) (all []*viewing) {
	// Space is set aside for the first streams only, as a client may use new ids in every report.
	const usualSamples, usualStreams = 4000, 128
	var byPlace [usualStreams]*viewing // as in the report before, which spares the map
	byStream := map[window.Stream]*viewing{}
	for i := range a.Reports {
		r := &a.Reports[i]
		interval, follows := r.Interval(), i > 0 && isNext(&a.Reports[i-1], r)
		for j := range r.Received {
			t := &r.Received[j]
			if !symptom.Watched(t, r.Hidden.On()) || t.EverPaused() || !symptom.Legible(t) {
				continue
			}
			stream, v := window.Stream{From: t.From, Track: t.Track, Kind: t.Kind}, byPlace[j%len(byPlace)]
			if v == nil || v.Stream != stream {
				v = byStream[stream]
			}
			if v == nil {
				v = &viewing{Stream: stream, account: a, reach: interval}
				byStream[stream] = v
				if len(byStream) <= usualStreams {
					v.entries = make([]entry, 0, min(len(a.Reports)-i, usualSamples))
				}
			}
			byPlace[j%len(byPlace)], v.reach = v, clock.Span{From: min(v.reach.From, interval.From), To: max(v.reach.To, interval.To)}
			sample := symptom.Of(t, interval.Length())
			v.enter(i, j, follows, &sample)
		}
	}
	all = slices.SortedFunc(maps.Values(byStream), func(a, b *viewing) int { return a.Compare(b.Stream) })
	for _, v := range all {
		v.read(margin, memory)
	}
	findDips(all)
	noteAbsences(a, all)
	notePictures(all)
	return all
}

// bySender yields each sender's viewings, of some that are sorted by sender.
func bySender(viewings []*viewing) iter.Seq2[string, []*viewing] {
	return func(yield func(string, []*viewing) bool) {
		for len(viewings) > 0 {
			own := leading(viewings, viewings[0].From)
			viewings = viewings[len(own):]
			if !yield(own[0].From, own) {
				return
			}
		}
	}
}

func ofSender(viewings []*viewing, from string) []*viewing {
	first, _ := slices.BinarySearchFunc(viewings, from, func(v *viewing, from string) int { return strings.Compare(v.From, from) })
	return leading(viewings[first:], from)
}

func leading(viewings []*viewing, from string) []*viewing {
	n := 0
	for n < len(viewings) && viewings[n].From == from {
		n++
	}
	return viewings[:n]
}

// isNext reports whether a report goes on where an earlier one ended.
func isNext(earlier, r *account.Placed) bool {
	return earlier.Seq == r.Seq-1 && stat.Distance(earlier.At.End, r.Interval().From) < gapMs+int64(r.At.Err)
}

func (v *viewing) sampleOf(e *entry) sample {
	r := &v.account.Reports[e.report]
	t, span := &r.Received[e.track], r.Interval()
	return sample{Sample: symptom.Of(t, span.Length()), report: r, span: span, jitter: t.Jitter, saidMuted: t.SenderMuted.On()}
}

func (v *viewing) add(e *entry) {
	a, index, b := v.account, e.report, v.sampleOf(e)
	r := b.report
	b.sign, b.booked = b.Read()
	since := b.span.From - report.MaxDur
	if n := len(v.samples); n > 0 {
		last := &v.samples[n-1]
		b.follows, since = isNext(last.report, r), last.span.To
	}
	// A report that is here and lacks the stream, or a sleep, is time away. A missing report is not.
	if !b.follows && (r.Seq == 0 || index > 0 && a.Reports[index-1].Seq == r.Seq-1) {
		start := clock.Span{From: b.span.From, To: b.span.From}
		if woke := len(v.samples) > 0 && v.samples[len(v.samples)-1].report.Seq == r.Seq-1; woke || b.Loss() != symptom.Lossy {
			// A stream is ragged for its first moments, and books as lost what was sent during a sleep.
			start.To += min(b.Dur, report.DefaultDur)
		}
		v.away = append(v.away, clock.Span{From: since, To: b.span.From})
		v.starting, v.connectsBy = append(v.starting, start), b.span.From+connectMs
		if index > 0 && v.resumesAfter(&a.Reports[index-1]) {
			v.connectsBy = clock.Always.From
		}
	}
	if b.sign != symptom.Quiet || b.span.To > v.connectsBy {
		v.connectsBy = clock.Always.From
	} else if len(v.starting) > 0 {
		v.starting[len(v.starting)-1].To = b.span.To + min(b.Dur, report.DefaultDur)
	}
	v.samples = append(v.samples, b)
}

// resumesAfter reports whether a report lists the stream as paused or hidden. It then needs no time to connect when it is shown again.
func (v *viewing) resumesAfter(r *account.Placed) bool {
	return v.Kind != report.Audio && slices.ContainsFunc(r.Received, func(t report.Received) bool {
		return t.Track == v.Track && t.From == v.From && (t.EverPaused() || r.Hidden.On())
	})
}

// learnUsual gives each troubled sample and its neighbours the median of the last healthy ones, or of the first.
// It fails if samples were skipped that may not be healthy.
func (v *viewing) learnUsual() bool {
	healthy := make([]*sample, 0, len(v.samples))
	for i := range v.samples {
		b := &v.samples[i]
		if n := len(healthy); n >= Several && !b.calm {
			v.compare(i, healthy[n-Several:])
		}
		// The report after trouble may hold all the frames that were held up.
		catchesUp := b.follows && v.samples[i-1].sign >= symptom.Lossy && len(healthy) >= Several
		if !b.unusual() && !catchesUp && (b.sign == symptom.Fine || b.sign == symptom.Light && !b.Slideshow()) {
			healthy = append(healthy, b)
		}
		if n := len(healthy); b.lastKept && (n < usualReports || healthy[n-Several] != &v.samples[i+1-Several]) {
			return false
		}
	}
	// All the samples of one trouble have the same healthy ones before them.
	seen, baseline, baselineFrom := 0, usual{}, -1
	for i := range v.samples {
		if seen < len(healthy) && healthy[seen] == &v.samples[i] {
			seen++
		}
		near := viewing{samples: v.samples[max(0, i-1):min(len(v.samples), i+2)]}
		if near.has(func(b *sample) bool { return b.sign != symptom.Fine || b.unusual() }) {
			if from := max(0, seen-usualReports); from != baselineFrom {
				baseline, baselineFrom = usualOf(healthy[from:min(len(healthy), from+usualReports)]), from
			}
			v.samples[i].usual = baseline
		}
	}
	v.followLayer()
	return true
}

// followLayer holds a picture that falls on a smaller layer against that layer, if the layer's packets go on coming.
func (v *viewing) followLayer() {
	var layer []*sample
	for i := range v.samples {
		switch b := &v.samples[i]; {
		case !b.unusual() || !b.thinned():
			layer = layer[:0]
		case b.sign == symptom.Fine && !b.Slideshow():
			layer = append(slices.Delete(layer, 0, len(layer)/usualReports), b)
		case len(layer) >= Several:
			if on := usualOf(layer); stat.Percent(b.pps(), on.packets) > shortAudioPercent && 3*b.fps() <= on.frames {
				b.usual = on
			}
		}
	}
}

func usualOf(healthy []*sample) usual {
	var frames, packets, loss, jitter, rtt [usualReports]int64
	for i, b := range healthy {
		frames[i], packets[i], loss[i], jitter[i] = rate(b.Frames(), b.Dur), rate(b.Packets, b.Dur), b.LossPercent(), count(b.jitter)
		rtt[i] = count(b.report.RTT)
	}
	n := len(healthy)
	return usual{stat.Median(frames[:n]), stat.Median(packets[:n]), stat.Median(loss[:n]), stat.Median(jitter[:n]), stat.Median(rtt[:n]), n > 0}
}

// has reports whether some sample passes the test.
func (v *viewing) has(test func(*sample) bool) bool {
	for i := range v.samples {
		if test(&v.samples[i]) {
			return true
		}
	}
	return false
}

// compare notes how sample i differs from the last three healthy ones.
func (v *viewing) compare(i int, recent []*sample) {
	b := &v.samples[i]
	if b.Kind == report.Video && b.Frames().Known() {
		if fps := stat.Median([]int64{recent[0].fps(), recent[1].fps(), recent[2].fps()}); fps > 0 {
			kept := stat.Percent(b.fps(), fps)
			b.slowed, b.halved = kept <= collapsePercent, !b.Frozen.Known() && kept <= backoffPercent
			b.delayed = !b.Frozen.Known() && kept <= 100-deficitPercent && count(b.jitter) >= count(recent[0].jitter)+jitterMs
		}
	}
	if b.Packets.Known() && !booksDamage(&b.Sample) {
		pps := stat.Median([]int64{recent[0].pps(), recent[1].pps(), recent[2].pps()})
		b.fell = stat.Percent(b.pps(), pps) <= shortAudioPercent && v.recovers(i, pps)
	}
}

func (b *sample) unusual() bool { return b.slowed || b.halved || b.delayed || b.fell }

// recovers reports whether packets come at nearly the given rate again within two reports after sample i.
func (v *viewing) recovers(i int, pps int64) bool {
	return slices.ContainsFunc(v.samples[i+1:min(len(v.samples), i+3)], func(b sample) bool { return stat.Percent(b.pps(), pps) > shortAudioPercent })
}

// booksDamage reports whether the browser counts the speech or picture that it lost.
func booksDamage(s *symptom.Sample) bool { return s.Concealed.Known() || s.Frozen.Known() }

func (b *sample) pps() int64 { return rate(b.Packets, b.Dur) }

func (b *sample) fps() int64 { return rate(b.Frames(), b.Dur) }

// deficit is how much of the interval the missing frames, or audio packets, would have filled.
func (b *sample) deficit() int64 {
	got, usual := b.Frames(), b.usual.frames
	if b.Kind == report.Audio || !got.Known() {
		got, usual = b.Packets, b.usual.packets
	}
	if !got.Known() || usual == 0 {
		return 0
	}
	return b.Dur * max(0, 100-stat.Percent(rate(got, b.Dur), usual)) / 100
}

// framesDue is the frames that arrived or, if the browser does not say, that usually do.
func (b *sample) framesDue() int64 {
	if b.Arrived.Known() {
		return max(0, count(b.Arrived))
	}
	return min(mostCount, b.usual.frames) * b.Dur / 1_000_000
}

// full reports whether the usual frames were shown.
func (b *sample) full() bool {
	return b.Frames().Known() && b.usual.frames > 0 && stat.Percent(b.deficit(), b.Dur) < lossyDeficitPercent
}

// booksOldLoss reports whether speech arrived in full, and only a lump of lost packets, too many for the interval, says otherwise.
func (b *sample) booksOldLoss() bool {
	return !b.Concealed.Known() && count(b.Silent) <= 0 && b.usual.packets > 0 &&
		rate(b.Lost, b.Dur) > b.usual.packets && stat.Percent(b.deficit(), b.Dur) < lossyDeficitPercent && rate(b.Packets, b.Dur) > 0
}

// thinned reports whether far fewer packets were on their way than usual, lost ones included, as on a smaller layer.
func (b *sample) thinned() bool {
	return b.Packets.Known() && stat.Percent(rate(b.Packets, b.Dur)+rate(b.Lost, b.Dur), b.usual.packets) <= backoffPercent
}

// blank reports whether the whole interval was lost.
func (b *sample) blank() bool {
	if b.Kind == report.Audio {
		return b.Dark() && b.booked > 0
	}
	return b.Stalled()
}

// lagging reports whether most frames arrived and were not decoded.
func (b *sample) lagging() bool {
	return b.Decoded.Known() && 2*count(b.Decoded) < count(b.Arrived) && rate(b.Arrived, b.Dur) >= symptom.SlideshowFPS*1000
}

// short reports whether far fewer packets came than usually do.
func (b *sample) short() bool {
	limit := int64(shortVideoPercent)
	if b.Kind == report.Audio {
		limit = shortAudioPercent
	}
	// A decoder falls silent only when it has nothing to decode.
	return b.Dark() || b.standing && b.pps() < fullLayerPPS*1000 || b.sign == symptom.Hurt && count(b.Silent) > 0 || b.Packets.Known() && b.usual.packets > 0 && stat.Percent(rate(b.Packets, b.Dur), b.usual.packets) <= limit
}
