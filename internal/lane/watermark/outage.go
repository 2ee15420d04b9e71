package watermark

import "slices"

// An outage holds up registrations as well as reports, and no lane knows of a session that is yet to be registered.
// So afterwards the watermarks stay at the outage's start while backends retry: for as long again, within these bounds.

// All in ms.
const (
	maxRetryWait = 30_000
	// leastSilence is too long for a lane whose clients can deliver each second.
	leastSilence = 3000
)

func retryWait(outage, lateness int64) int64 { return min(outage, lateness, maxRetryWait) }

// outage is a gap between two ticks, or a pause of the allowance, of which the registrations are still awaited.
type outage struct {
	_ struct{} `cbor:",toarray"`
	// Horizon is the one before the gap, and Wait how much longer it stays.
	Horizon, Wait int64
}

// after counts a gap only a little, so that a run of them cannot stop the watermarks for good.
func (o outage) after(passed int64) outage {
	o.Wait -= min(passed, maxTickGap)
	return o
}

// Outages is what a shard remembers of them. Its fields are exported for storage only.
type Outages struct {
	Awaited []outage `cbor:",omitempty"` // oldest first; replaced and never changed, as a checkpoint may share it
	// Paused is the time of the latest tick that did not count as serving.
	Paused int64 `cbor:",omitempty"`
	// Since is when the latest pause began, if NotePause was told.
	Since int64 `cbor:",omitempty"`
}

func (t Tick) pauses(before LogTime) bool { return !t.Serving || t.Now-before.Now > maxTickGap }

// NotePause, called before Note, has the start of a pause count as an outage: a gateway that is cut off cannot say whom it refuses.
// A dead edge pauses the allowance for minutes, so this wait ends within maxRetryWait of that start.
func (o *Outages) NotePause(before LogTime, t Tick) {
	if before.Now != 0 && t.Now > before.Now && t.pauses(before) && o.Paused != before.Now {
		o.Since, o.Awaited = before.Now, append(slices.Clip(o.Awaited), outage{Horizon: before.Now - joinMargin})
	}
}

// Note takes a tick, and the log time before it.
func (o *Outages) Note(before LogTime, t Tick) {
	passed := t.Now - before.Now
	if before.Now == 0 || passed <= 0 {
		return
	}
	var awaited []outage
	for _, earlier := range o.Awaited {
		if earlier = earlier.after(passed); t.pauses(before) && earlier.Horizon == o.Since-joinMargin {
			lasted := t.Now - o.Since
			earlier.Wait = max(earlier.Wait, min(lasted, retryWait(maxRetryWait, t.Lateness)-lasted))
		}
		if earlier.Wait > 0 {
			awaited = append(awaited, earlier)
		}
	}
	if passed > maxTickGap {
		awaited = append(awaited, outage{Horizon: before.Now - joinMargin, Wait: retryWait(passed, t.Lateness)})
	}
	if o.Awaited = slices.Clip(awaited); t.pauses(before) {
		o.Paused = t.Now
	}
}

// Ceiling returns that of the shard's LogTime.
func (o *Outages) Ceiling() int64 {
	if len(o.Awaited) == 0 {
		return 0
	}
	return o.Awaited[0].Horizon
}

// Standstill keeps one lane's watermark where it is until a log time. It serves where the shard ran, and only the way to it was shut.
type Standstill struct {
	_                struct{} `cbor:",toarray"`
	Watermark, Until int64
}

// Standstill returns the one that is due to a lane which changes now, and last did at active.
// That is so if it has been waiting for reports through a pause of the allowance.
func (o *Outages) Standstill(logTime LogTime, lateness, active, watermark int64) (_ Standstill, due bool) {
	silence := logTime.Now - active
	return Standstill{Watermark: watermark, Until: logTime.Now + retryWait(silence, lateness)},
		silence > leastSilence && o.Paused > active && watermark > 0 && watermark <= active
}

// On returns the log time as the standstill's lane has it. It holds nothing for longer than the allowance.
func (s Standstill) On(logTime LogTime) LogTime {
	if logTime.Now < s.Until {
		return logTime.heldAt(max(s.Watermark, logTime.Overdue))
	}
	return logTime
}
