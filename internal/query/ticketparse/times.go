package ticketparse

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/freezeframe/internal/lane/clock"
)

const (
	minute = 60_000
	hour   = 60 * minute
	oneDay = 24 * hour
	// margin is how far from the minute that they name people's trouble may lie.
	margin = 2 * time.Minute
	// fastClock is how far, in ms, a time may lie after the ticket's writing and still be of that day.
	fastClock = 5 * minute
	// slowClock is how long, in ms, before its arrival a mail may be dated and have been sent at once: two minutes, and its date's seconds, which are not read.
	slowClock = 3 * minute
	// slowestClock is how long after a mail's date an episode casts doubt on that date. A text must come to mean one thing, so there is a bound.
	slowestClock = 15 * minute
	// oneOccasion is the longest span, in ms, in which two times are read as one trouble.
	oneOccasion = 15 * minute
	// punctual is how far, in ms, from a meeting's start people join it.
	punctual = 3 * minute
	// smallHours is the hour until which "today" may still mean the evening before.
	smallHours = 5
)

// Times is a When that is tied to the time and the zone of its ticket.
type Times struct {
	*When
	// written is in the agent's zone, and now is the time of asking.
	written time.Time
	now     int64
	// arrived is the ticket's own time, whatever its mails say.
	arrived time.Time
	// followedUp is when the thread's newest message was written, which is later if the time is in one that it quotes.
	followedUp time.Time
	zones      map[Zone]*time.Location
	// unbounded lets a time lie after the writing.
	unbounded bool
}

// Span is a time that a ticket may mean, and the zone in which it was read.
type Span struct {
	clock.Span
	Zone *time.Location
}

// At ties w to the time at which the ticket was written, which is in the agent's zone. Load finds the zones that the text names.
func (w *When) At(written, now time.Time, load func(Zone) (*time.Location, error)) (*Times, error) {
	t := &Times{When: w, written: written, arrived: written, now: now.UnixMilli(), zones: map[Zone]*time.Location{}}
	all := slices.Concat(w.options, w.asides)
	for _, header := range [...]*option{w.sent, w.newestSent} {
		if header != nil {
			all = append(all, *header)
		}
	}
	var named []Zone
	for _, o := range all {
		named = append(named, o.zones...)
	}
	for _, s := range w.signs {
		named = append(named, s.zones...)
	}
	for _, z := range named {
		zone, err := load(z)
		if err != nil {
			return nil, err
		}
		t.zones[z] = zone
	}
	t.followedUp, t.written = t.sentAt(w.newestSent), t.sentAt(w.sent)
	if len(w.newer) == 0 {
		t.followedUp = t.written
	}
	return t, nil
}

// sentAt returns the time of a mail's header: the latest that it can mean, up to the ticket's own. With no header it is the ticket's.
func (t *Times) sentAt(sent *option) time.Time {
	if sent == nil {
		return t.written
	}
	zone, latest := t.zonesOf(sent)[0], int64(0)
	days := namedDays(sent.days, calendarDay(t.written.In(zone)))
	for _, d := range days {
		for _, at := range instants(d, sent.minutes[0], zone) {
			if at < t.written.UnixMilli()+oneDay {
				latest = max(latest, at)
			}
		}
	}
	if latest == 0 {
		return t.written
	}
	return time.UnixMilli(min(latest, t.written.UnixMilli())).In(t.written.Location())
}

// endOfWriting returns the first second of which a text that was written at some time cannot tell.
func (t *Times) endOfWriting(written time.Time) int64 {
	// A mail is dated by its writer's clock, and a ticket that has a time by a better one.
	if sentAtOnce := t.arrived.UnixMilli() != t.now && t.arrived.Sub(written).Milliseconds() <= slowClock; sentAtOnce {
		written = t.arrived
	}
	return endOf(written)
}

// endOf returns the second that follows a time. One on the full minute may have lost its seconds.
func endOf(written time.Time) int64 {
	if at := written.UnixMilli(); at%minute == 0 {
		return at + minute
	}
	return (written.Unix() + 1) * 1000
}

// WrittenBy returns the first second of which the ticket's newest message cannot tell.
func (t *Times) WrittenBy() int64 { return t.endOfWriting(t.followedUp) }

// writingOf returns when the words on a span were written.
func (t *Times) writingOf(span clock.Span) time.Time {
	// A span that begins later than a quoted mail is one that a newer mail may tell of.
	if span.From < t.written.Truncate(time.Minute).UnixMilli() && t.written.Before(t.followedUp) {
		return t.written
	}
	return t.followedUp
}

// UpToWriting ends a span where its words were written, as they cannot be about what came later. No report has a say in that,
// so a ticket keeps its span. Unless dated, the ticket counts as written when it is asked, and only a mail's own date can end a span.
func (t *Times) UpToWriting(span clock.Span, dated bool) clock.Span {
	written := t.writingOf(span)
	end := t.endOfWriting(written)
	if cuts := span.From < end && end < span.To; !cuts || !dated && written.UnixMilli() == t.now {
		return span
	}
	// A mail that names a minute after its own date shows that date to be slow.
	if arrived := endOf(t.arrived); end < arrived {
		end = min(t.namedUntil(clock.Span{From: end, To: span.To}), arrived)
	}
	return clock.Span{From: span.From, To: end}
}

// namedUntil returns the end of the last minute that the text names within a span, or else the span's start.
func (t *Times) namedUntil(within clock.Span) int64 {
	until := within.From
	for _, o := range t.options {
		if o.relative || o.atJoin {
			continue
		}
		o.moment = &moment{clock: o.clock, instant: o.instant, shift: o.shift + time.Duration(o.lasts)*time.Minute, oneMinute: true}
		for _, named := range t.spansUpToWriting(&o, []clock.Span{within}, false) {
			if named.From >= within.From {
				until = max(until, min(named.To, within.To))
			}
		}
	}
	return until
}

// ifClockSlow returns the time past the writing that a reading would have too if the ticket were dated too early. It may be empty.
func (t *Times) ifClockSlow(span clock.Span) clock.Span {
	end := t.endOfWriting(t.writingOf(span))
	if reachesWriting := span.From < end && end <= span.To; !reachesWriting {
		return clock.Span{}
	}
	latest := max(min(end+slowestClock, endOf(t.arrived)), t.namedUntil(clock.Span{From: end, To: span.To}))
	return clock.Span{From: end, To: min(latest, t.now)}
}

// afterWriting reports whether a time had not come when the ticket was written.
func (t *Times) afterWriting(at int64) bool {
	return !t.unbounded && at > t.written.UnixMilli()+fastClock
}

func (t *Times) zonesOf(o *option) (zones []*time.Location) {
	if o.ownZone {
		zones = append(zones, t.written.Location())
	}
	for _, z := range o.zones {
		zone := t.zones[z]
		if zone == nil { // one of everyZone
			zone = time.FixedZone(z.Name, z.Offset)
		}
		zones = append(zones, zone)
	}
	return zones
}

// Likely returns what the ticket means for someone who has been in the room for the day before it, or an empty span.
func (t *Times) Likely() Span {
	if t.untimed == "" {
		if spans := t.spans(&t.options[0], []clock.Span{{From: t.written.UnixMilli() - oneDay, To: t.written.UnixMilli()}}, false); len(spans) > 0 {
			return spans[0]
		}
	}
	return Span{Zone: t.written.Location()}
}

// Focus returns the times at which to look for the ticket's person in a room that is too large to search whole. They are what
// it means for someone who was always there, or else its days.
func (t *Times) Focus() []clock.Span {
	written := t.written.UnixMilli()
	days := t.Within(2)
	var focus []clock.Span
	for i := range t.options {
		if o := &t.options[i]; !o.atJoin {
			for _, meant := range t.spans(o, []clock.Span{days}, false) {
				focus = append(focus, meant.Span)
			}
		}
	}
	if len(focus) == 0 {
		return []clock.Span{t.Within(1).Intersect(clock.Span{To: written + fastClock})}
	}
	return focus
}

// LatestMeant returns the end of the latest time that the ticket means for someone who was always there.
func (t *Times) LatestMeant() (latest int64) {
	for _, span := range t.Focus() {
		latest = max(latest, span.To)
	}
	if len(t.newer) > 0 {
		return max(latest, t.followedUp.UnixMilli())
	}
	return latest
}

// OfEarlierDay reports whether the ticket names its day, and that is before the day of writing.
func (t *Times) OfEarlierDay() bool {
	today, days := calendarDay(t.written), t.days
	if len(t.options) > 0 {
		days = t.options[0].days
	}
	named := namedDays(days, today)
	return len(named) > 0 && !slices.ContainsFunc(named, func(d time.Time) bool { return !d.Before(today) })
}

// Within returns a span outside which the ticket can mean nothing, going back no further than so many days if it names none.
func (t *Times) Within(days int) (within clock.Span) {
	if len(t.newer) > 0 {
		defer func() { within.To = max(within.To, t.WrittenBy()) }()
	}
	all := clock.Span{From: t.written.UnixMilli() - int64(days)*oneDay, To: t.written.UnixMilli() + fastClock}
	options := t.options
	if len(options) == 0 {
		options = []option{{moment: &moment{}, days: t.days}}
	}
	for _, o := range options {
		named := namedDays(o.days, calendarDay(t.written))
		if o.relative {
			named = []time.Time{calendarDay(t.written.Add(o.shift))}
		}
		if len(named) == 0 {
			return all
		}
		// The day may be that of any zone.
		for _, d := range named {
			within = within.Cover(clock.Span{From: d.UnixMilli() - oneDay, To: d.UnixMilli() + 2*oneDay})
		}
	}
	return within
}

func addSpan(spans []Span, s Span) []Span {
	if slices.ContainsFunc(spans, func(known Span) bool { return known.Span == s.Span }) {
		return spans
	}
	return append(spans, s)
}

// spans returns the times that an option can mean: on the days that it names, or else the latest that fits, or on any day.
// A stay may be registered into the future. That part of it counts only if nothing else fits, and the ticket has no time of writing.
func (t *Times) spans(o *option, stays []clock.Span, anyDay bool) []Span {
	found := t.spansUpToWriting(o, stays, anyDay)
	if found != nil || t.written.UnixMilli() != t.now {
		return found
	}
	unbounded := *t
	unbounded.unbounded = true
	return unbounded.spansUpToWriting(o, stays, anyDay)
}

func (t *Times) spansUpToWriting(o *option, stays []clock.Span, anyDay bool) (found []Span) {
	add := func(at int64, zone *time.Location) bool {
		span := o.around(at)
		if o.goesOn {
			span = t.onward(span, stays)
		} else if o.ends {
			span = backward(span, stays)
		}
		fits := slices.ContainsFunc(stays, span.Overlaps) && !t.afterWriting(at+o.shift.Milliseconds())
		if fits {
			found = addSpan(found, Span{span, zone})
		}
		return fits
	}
	for _, zone := range t.zonesOf(o) {
		if o.relative || o.instant != 0 {
			add(cmp.Or(o.instant, t.written.UnixMilli()), zone)
			continue
		}
		written := t.written.In(zone)
		days := namedDays(o.days, calendarDay(written))
		// Where it is another day than at the agent's desk, "yesterday" may count from either.
		atService := namedDays(o.days, calendarDay(t.written))
		for _, d := range atService {
			if !slices.Contains(days, d) {
				days = append(days, d)
			}
		}
		slices.SortFunc(days, func(a, b time.Time) int { return b.Compare(a) })
		named := len(days) > 0 && !anyDay
		if !named {
			days = daysOfStays(stays, zone)
		} else if written.Hour() < smallHours && len(days) == 1 && slices.Equal(o.days[0].back, []int{0}) {
			days, named = append(days, days[0].AddDate(0, 0, -1)), false
		} else if len(o.days) == 1 && len(o.days[0].weekdays) == 1 && !o.days[0].last {
			named = false // today's weekday is last week's only if today does not fit
		}
		minutes := o.minutes
		if o.atJoin {
			minutes = []int{0}
		}
		if len(o.days) > 0 && !anyDay && !o.atJoin {
			minutes = o.pastMidnight()
		}
		for _, minutes := range minutes {
			for _, d := range days {
				times, fits := instants(d, minutes, zone), false
				if o.atJoin {
					times = joinsOn(d, stays, zone)
				}
				for _, at := range times {
					fits = add(at, zone) || fits
				}
				if fits && !named && !anyDay {
					break
				}
			}
		}
	}
	return found
}

// pastMidnight returns the minutes from the start of the option's day. "Saturday night" goes on past midnight, and so may any evening.
func (o *option) pastMidnight() (all []int) {
	for _, minutes := range o.minutes {
		switch {
		case minutes >= smallHours*60 || slices.Equal(o.days[0].back, []int{0}):
			all = append(all, minutes)
		case o.part == night:
			all = append(all, minutes+24*60)
		case o.stamped:
			all = append(all, minutes)
		default:
			all = append(all, minutes, minutes+24*60)
		}
	}
	return all
}

// around returns the span that a moment stands for if its clock, or the time that it counts from, is at.
func (o *moment) around(at int64) clock.Span {
	at += o.shift.Milliseconds()
	at -= at % minute
	if o.lasts > 0 || o.oneMinute {
		return clock.Span{From: at, To: at + int64(min(o.lasts+1, 60))*minute}
	}
	span := clock.Span{From: at - (margin + o.before).Milliseconds(), To: at + minute + (margin + o.after).Milliseconds()}
	span.From = max(span.From, span.To-hour)
	span.To = min(span.To+o.length.Milliseconds(), span.From+hour)
	return span
}

// namedDays returns the calendar days that fit all of the mentions. If they contradict each other, it is those that fit any.
func namedDays(mentions []*day, today time.Time) (days []time.Time) {
	mentions = slices.DeleteFunc(slices.Clone(mentions), (*day).vague)
	for _, d := range mentions {
		for _, at := range d.on(today) {
			if !slices.Contains(days, at) {
				days = append(days, at)
			}
		}
	}
	dated := slices.ContainsFunc(mentions, func(d *day) bool { return len(d.weekdays) == 0 })
	common := slices.DeleteFunc(slices.Clone(days), func(at time.Time) bool {
		return slices.ContainsFunc(mentions, func(d *day) bool {
			return !slices.Contains(d.on(today), at) && (!dated || !slices.Contains(d.weekdays, at.Weekday()))
		})
	})
	if len(common) > 0 {
		return common
	}
	return days
}

// daysOfStays returns the calendar days on which a time may fall into one of the stays, latest first.
func daysOfStays(stays []clock.Span, zone *time.Location) (days []time.Time) {
	for _, stay := range stays {
		first := calendarDay(time.UnixMilli(stay.From).In(zone)).AddDate(0, 0, -1)
		last := calendarDay(time.UnixMilli(stay.To).Add(margin).In(zone))
		// No session is kept for longer than this.
		for back := range 62 {
			if d := last.AddDate(0, 0, -back); !d.Before(first) {
				days = append(days, d)
			} else {
				break
			}
		}
	}
	slices.SortFunc(days, func(a, b time.Time) int { return b.Compare(a) })
	return slices.CompactFunc(days, time.Time.Equal)
}

func joinsOn(d time.Time, stays []clock.Span, zone *time.Location) (joins []int64) {
	for _, stay := range stays {
		if calendarDay(time.UnixMilli(stay.From).In(zone)).Equal(d) {
			joins = append(joins, stay.From)
		}
	}
	return joins
}

// calendarDay returns t's day, as its midnight in UTC.
func calendarDay(t time.Time) time.Time {
	year, month, d := t.Date()
	return time.Date(year, month, d, 0, 0, 0, 0, time.UTC)
}

// instants returns when the zone's clocks showed a time on a day: never if summer time skipped it, twice if its end repeated it.
func instants(midnight time.Time, minutes int, zone *time.Location) (found []int64) {
	shown := midnight.UnixMilli() + int64(minutes)*minute
	for _, near := range [...]int64{shown - oneDay, shown + oneDay} {
		_, offset := time.UnixMilli(near).In(zone).Zone()
		at := shown - int64(offset)*1000
		if _, then := time.UnixMilli(at).In(zone).Zone(); then == offset && !slices.Contains(found, at) {
			found = append(found, at)
		}
	}
	return found
}

// hoursOf has the hours that each part of the day may cover.
var hoursOf = [...][2]int{{0, 24}, morning: {4, 12}, afternoon: {12, 19}, evening: {16, 24}, night: {17, 24 + smallHours}}

// hours cuts the stays on the ticket's day into hours, the latest first. If it names no day, or none fits, it takes them all.
// The hours that are nearest to the first of the times that were read come before the others.
func (t *Times) hours(stays []clock.Span, read []Span) []Span {
	stays = merge(stays)
	if named := t.staysOnDay(stays); len(named) > 0 {
		stays = named
	}
	return t.cutIntoHours(stays, read)
}

// cutIntoHours takes stays that are in order, and do not overlap.
func (t *Times) cutIntoHours(stays []clock.Span, read []Span) (found []Span) {
	for _, stay := range slices.Backward(stays) {
		if t.afterWriting(stay.To) {
			stay.To = t.written.UnixMilli() + fastClock
		}
		from := max(stay.From-stay.From%minute, stay.To-stay.To%minute-maxChoices*hour)
		first := len(found)
		for end := stay.To + (minute-stay.To%minute)%minute; from < end && !t.afterWriting(from); from += hour {
			found = append(found, Span{clock.Span{From: from, To: min(from+hour, end)}, t.written.Location()})
		}
		slices.Reverse(found[first:])
	}
	if len(read) > 0 {
		nearestFirst(found, read[0])
	}
	return found
}

func nearestFirst(spans []Span, to Span) {
	distance := func(s Span) int64 { return max(s.From-to.To, to.From-s.To) }
	slices.SortStableFunc(spans, func(a, b Span) int { return cmp.Compare(distance(a), distance(b)) })
}

// staysOnDay returns the parts of the stays that lie in the day, and the part of it, that the ticket names.
func (t *Times) staysOnDay(stays []clock.Span) (found []clock.Span) {
	days := namedDays(t.days, calendarDay(t.written))
	for _, stay := range stays {
		for _, d := range days {
			at := func(hour int) int64 {
				return time.Date(d.Year(), d.Month(), d.Day(), hour, 0, 0, 0, t.written.Location()).UnixMilli()
			}
			if part := (clock.Span{From: max(stay.From, at(hoursOf[t.part][0])), To: min(stay.To, at(hoursOf[t.part][1]))}); !part.Empty() {
				found = append(found, part)
			}
		}
	}
	return found
}

// merge joins the stays that a rejoin or a second device makes, and sorts them.
func merge(stays []clock.Span) []clock.Span { return clock.Join(slices.Clone(stays), 5*minute) }

func (s Span) String() string { return s.format("15:04", s.zoneHasNoName()) }

// ToTheSecond is String with the seconds, unless the span is of whole minutes.
func (s Span) ToTheSecond() string {
	if s.From%minute == 0 && s.To%minute == 0 {
		return s.String()
	}
	return s.format(time.TimeOnly, s.zoneHasNoName())
}

// zoneHasNoName reports whether it has only an offset for one, as many do.
func (s Span) zoneHasNoName() bool {
	zone, _ := time.UnixMilli(s.To).In(s.Zone).Zone()
	return strings.ContainsAny(zone, "+-")
}

// asTyped is String for a text that is asked as a ticket again. Its zone has letters only if they can be read as no other offset.
func (s Span) asTyped() string {
	to := time.UnixMilli(s.To)
	letters, offset := to.In(s.Zone).Zone()
	read := abbreviations[strings.ToLower(letters)]
	return s.format("15:04", len(read) == 0 || slices.ContainsFunc(read, func(z Zone) bool {
		there, err := time.LoadLocation(z.Name)
		if err != nil {
			return true
		}
		_, other := to.In(there).Zone()
		return other != offset
	}))
}

func (s Span) format(layout string, withOffset bool) string {
	to := time.UnixMilli(s.To).In(s.Zone)
	zone, _ := to.Zone()
	if withOffset {
		zone = to.Format("UTC-07:00")
	}
	return fmt.Sprintf("%s to %s %s", time.UnixMilli(s.From).In(s.Zone).Format("Mon 2 Jan "+layout), to.Format(layout), zone)
}
