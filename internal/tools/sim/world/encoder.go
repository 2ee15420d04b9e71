package world

import (
	"slices"

	"example.com/freezeframe/report"
)

// tick is the step of the physics, in ms: one Opus packet.
const tick = 20

// kbitsPerPacket makes 600 kbps about 75 packets a second, as captured.
const kbitsPerPacket = 8

// framesIn counts the track's frame times in s.
func (tr *Track) framesIn(s Span) int64 {
	if s.From >= s.To {
		return 0
	}
	return tr.frameAt(s.To) - tr.frameAt(s.From)
}

func (tr *Track) frameAt(t int64) int64 { return (t + int64(tr.Key&1023)) * tr.FPS / 1000 }

// content is how busy the picture is around time t, in permille of the usual.
func (tr *Track) content(t int64) int64 {
	swing := 20 + int64(tr.Key>>10&63)
	before, after := tr.Key.With(t/1000).Between(-swing, swing), tr.Key.With(t/1000+1).Between(-swing, swing)
	return 1000 + before + (after-before)*(t%1000)/1000
}

// output is what an encoder is doing at one moment.
type output struct {
	// every says that one frame in so many is encoded. Zero is none.
	every int64
	// rate is the bitrate in permille of the track's usual one.
	rate    int64
	limited report.Limit
	// blank says that there is nothing to see or hear, so nothing to lose.
	blank bool
	// stalled says that the encoder has fallen behind.
	stalled bool
	// starved says that a weak link leaves room for only a few frames a second.
	starved bool
}

// encoder is a track's source, with the faults that its sender feels.
type encoder struct {
	track  *Track
	faults []*Fault
}

func (e *encoder) at(t int64) output {
	tr, p := e.track, e.track.Sender
	out := output{every: 1, rate: 1000, limited: report.LimitNone}
	if t >= tr.ends() {
		return output{blank: !p.Crashes, stalled: p.Crashes}
	}
	for _, f := range e.faults {
		if f.Effect == Dead {
			out.stalled = out.stalled || f.Track == tr && f.Contains(t)
		} else if tr.Kind != report.Audio && !out.reactToMasked(f, tr, t) {
			out.react(f, tr, t)
		}
	}
	for i := range p.Spells {
		if s := &p.Spells[i]; s.Kind <= Still && s.Track == tr && s.Contains(t) {
			out.rest(s.Kind, tr)
		}
	}
	return out
}

// rest applies what the user does to the track.
func (o *output) rest(kind SpellKind, tr *Track) {
	o.blank, o.stalled = true, false
	switch {
	case kind == Off:
		o.every, o.rate = 0, 0
	case kind == Still:
		// Some capturers repeat a frame every second or two, and some send nothing.
		o.every, o.rate = int64(tr.Key>>20%3)*tr.FPS, 5
	case tr.Kind != report.Audio:
		o.rate = 10_000 / tr.Kbps
	case tr.DTX:
		o.every, o.rate = tr.FPS/int64(2+tr.Key>>20&3), 40
	case kind == Muted:
		o.rate = 450
	}
}

// react applies what a slow device or the congestion controller makes of a fault.
func (o *output) react(f *Fault, tr *Track, t int64) {
	p := tr.Sender
	on := f.felt(p)
	since, after := t-on.From, t-on.To
	switch up := f.HitsUplink(p); {
	case since < 0:
	case f.Site == Encoder:
		if after < 0 && stalls(f, since) {
			o.stalled = true
		}
		if since > f.Key.With(keyLag).Between(0, 2500) && after < 4000 {
			o.limited = report.LimitCPU
		}
	case f.Site == Ingress:
		// A sender whose packets are never acknowledged falls back to its lowest bitrate.
		if f.Effect == Blackout && f.Who[0] == p && !p.Stubborn && since > 1000 && after < 1000 {
			o.starve(tr)
			o.limited = report.LimitBandwidth
		}
	case f.Effect == Blackout:
		// With no feedback the sender cannot tell which way is cut, and backs off in either case.
		if (up || f.HitsDownlink(p)) && !p.Stubborn && since > 1200 && after < 1200 {
			o.slow(2, ramp(since, 1200, 7000, 480, 90))
		}
	case f.Effect == Trickle:
		if up && after < 0 {
			o.starve(tr)
			o.limited = report.LimitBandwidth
		}
	case !up || p.Stubborn && f.Effect == Loss || f.Effect == Loss && f.Permille < harmlessLoss:
	case p.Hasty && f.Effect == Loss:
		o.backOffHastily(since, after)
	default:
		o.backOff(f, tr, since, after)
	}
}

func (o *output) backOff(f *Fault, tr *Track, since, after int64) {
	length := since - max(after, 0)
	low := ramp(length, 2000, 11_000, 1000, 60)
	if f.Effect == Cap {
		low = ramp(length, 300, 4500, 1000, f.Permille/2)
	}
	climbed := ramp(after, 0, encoderTail, 0, 1000)
	rate, every := low+(1000-low)*climbed*climbed/1_000_000, int64(1)
	if f.Effect == Cap && since > 1000 && after < 3500 && (f.Adapts == 0 || since < f.Adapts) {
		every = 2
	}
	o.slow(every, rate)
	// The browser owns up only once it has lowered the resolution, which a small picture never is.
	if (f.Adapts > 0 && since > f.Adapts || f.Adapts == 0 && tr.Kbps > 2000 && since > 2000) && after < 25_000 {
		o.limited = report.LimitBandwidth
	}
}

func (o *output) slow(every, rate int64) { o.every, o.rate = max(o.every, every), min(o.rate, rate) }

func (o *output) starve(tr *Track) {
	const fps = 3
	o.slow((tr.FPS+fps-1)/fps, 70)
	o.starved = true
}

// ramp goes in a line from y0 at x0 to y1 at x1, and is flat outside.
func ramp(x, x0, x1, y0, y1 int64) int64 { return y0 + (y1-y0)*(min(max(x, x0), x1)-x0)/(x1-x0) }

// stalls reports whether an overloaded device is stuck, this long into the fault.
func stalls(f *Fault, since int64) bool {
	return since%f.Burst < f.Burst-min(f.Burst/5, f.Key.With(since/f.Burst).Between(70, 220))
}

// emit returns the frames and packets that leave the encoder in the tick that starts at t.
func (o *output) emit(tr *Track, t int64) (frames, packets int64) {
	if o.every == 0 || o.stalled {
		return 0, 0
	}
	for i, end := tr.frameAt(t), tr.frameAt(t+tick); i < end; i++ {
		if i%o.every != 0 {
			continue
		}
		frames++
		size := int64(1000) // in thousandths of a packet
		if tr.Kind != report.Audio {
			size = max(size, tr.Kbps*o.rate*o.every*tr.content(t)/(1000*kbitsPerPacket*tr.FPS))
		}
		n := i / o.every % 1000
		packets += (n+1)*size/1000 - n*size/1000
	}
	return frames, packets
}

// eachTick calls step with the start of every tick that begins in s.
func eachTick(s Span, step func(t int64)) {
	for t := (s.From + tick - 1) / tick * tick; t < s.To; t += tick {
		step(t)
	}
}

// sent is the sender's account of the interval s.
func (e *encoder) sent(s Span, room *Room) report.Sent {
	tr := e.track
	var frames, packets, bits int64
	last := output{limited: report.LimitNone}
	if len(e.faults) == 0 && len(tr.Sender.Spells) == 0 {
		frames, bits = tr.framesIn(s), tr.Kbps*s.Length()*1000
		packets = tr.calmPackets(s)
	} else {
		eachTick(s, func(t int64) {
			last = e.at(t)
			f, p := last.emit(tr, t)
			frames, packets = frames+f, packets+p
			if !last.stalled {
				bits += tr.Kbps * last.rate * tick
			}
		})
	}
	out := report.Sent{
		Track: tr.ID, Kind: tr.Kind, Packets: report.N(packets), Lost: report.N(e.toldLost(s, room)),
		Kbps:  report.N(bits / max(1, s.Length()) * tr.content(s.From) / 1_000_000),
		Muted: report.FlagIf(tr.Sender.spell(Muted, tr, s.To) != nil || tr.Sender.spell(Off, tr, s.To) != nil),
	}
	if tr.Kind != report.Audio {
		out.Frames, out.Limited = report.N(frames), last.limited
		if tr.Layers != nil {
			tr.Layers.miscount(&out, s)
		}
	}
	if p := tr.Sender; p.Current && !out.Muted.On() {
		out.WasMuted = report.FlagIf(p.wasIn(Muted, tr, s) || p.wasIn(Off, tr, s))
		out.SourceFailed = report.FlagIf(p.spell(Hidden, nil, s.To) == nil && slices.ContainsFunc(e.faults, func(f *Fault) bool { return f.Effect == Dead && f.Track == tr && f.Contains(s.To) }))
	}
	return out
}

// calmPackets counts the packets of an undisturbed interval.
func (tr *Track) calmPackets(s Span) int64 {
	if tr.Kind == report.Audio {
		return tr.framesIn(s)
	}
	return max(tr.framesIn(s), s.Length()*tr.Kbps*tr.content(s.From)/(kbitsPerPacket*1_000_000))
}
