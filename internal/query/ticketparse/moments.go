package ticketparse

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// role says what a time or a day is said of, from the least likely to be the trouble's.
type role int8

const (
	roleAside role = iota // joining, leaving, writing, office hours
	roleFaint             // may be something else, so it counts only if nothing is firm
	rolePlain             // nothing says
	roleFirm              // the trouble
)

// moment is one time that a message mentions.
type moment struct {
	extent
	role role
	// doubt says why it cannot be taken as it stands.
	doubt string

	// It is a time of day and the further minutes of a range; or the time of writing; or the person's joining; or an instant.
	clock    *clockTime
	lasts    int
	relative bool
	atJoin   bool
	instant  int64
	// oneMinute says that it is a range within the clock's minute.
	oneMinute bool
	// shift is added to that, and the span reaches further than usual by before and after.
	shift, before, after time.Duration
	// length is how long the trouble went on from then, in whole minutes.
	length time.Duration
	// goesOn says that the trouble began then and has no end in the text, as in "since 20:00".
	goesOn bool
	// ends says that the trouble went on until then.
	ends bool
	// maybeOnset says that it was set aside only because no known word tells of a trouble since then.
	maybeOnset bool
	// anchor is the moment that a shift counts from, whose day and zone it shares.
	anchor *moment
	// shifted marks a shift that has no anchor yet. It is +1 or -1.
	shifted int
	// ofStart says that it counts from a start, as "20 minutes in" does, and not from the time last mentioned.
	ofStart bool
	zones   []Zone
}

// round reports whether it is a time at which meetings begin.
func (o *moment) round() bool { return o.clock != nil && o.clock.minute%30 == 0 && o.clock.early == 0 }

// takeMoments reads every time in the message, and what it is said of.
func (m *message) takeMoments() {
	for i := 0; i < len(m.tokens) && len(m.moments) <= maxMentions; i++ {
		if m.tokens[i].used {
			continue
		}
		for _, read := range [...]func(int) *moment{m.relativeAt, m.timeOfDayAt, m.shiftAt, m.instantAt} {
			if found := read(i); found != nil {
				m.use(found.extent)
				m.moments, i = append(m.moments, found), found.end-1
				break
			}
		}
	}
	for _, found := range m.moments {
		found.role = min(found.role, m.roleOf(found))
		if m.prev(found.first).is(bound) || m.prev(found.first).key == "by" {
			found.doubt = fmt.Sprintf("%q does not say when", m.quote(extent{found.first - 1, found.end}))
		}
	}
	m.anchorShifts()
	m.takeLengths()
}

// takeLengths gives "frozen for 20 minutes" and "it lasted a quarter of an hour" to the nearest time.
func (m *message) takeLengths() {
	for i := range m.tokens {
		d, ok := m.durationAt(i)
		if !ok || d.vague || d.length <= margin || d.length >= 24*time.Hour || len(m.moments) == 0 {
			continue
		}
		c := m.clauseAt(i)
		o := slices.MinFunc(m.moments, func(a, b *moment) int { return max(a.first-i, i-a.end) - max(b.first-i, i-b.end) })
		ofTrouble := m.troubleIn(c) >= 0 || m.hasKind(c, lasts) && !m.hasKind(c, writer, event) || m.tokens[o.first].clause == m.tokens[i].clause && o.role > roleAside
		// "It froze at 19:15 and did not come back for 45 minutes" goes on about the trouble, as it brings in nothing else.
		goesOn := o.role == roleFirm && i >= o.end && m.tokens[o.first].sentence == m.tokens[i].sentence && !m.hasKind(c, writer, event, others)
		if (ofTrouble || goesOn) && (m.lasting(i) || m.next(d.end).is(trouble)) && !m.hasKind(c, well) && !o.relative && o.lasts == 0 {
			if length := (d.length + d.spread).Truncate(time.Minute); m.prev(o.first).is(to) {
				o.before = max(o.before, length)
			} else {
				o.length = max(o.length, length)
			}
			m.use(extent{i, d.end})
		}
	}
}

// unreadLength returns the longest length of time under a day, in ms, that nothing has read. It may be the trouble's.
func (m *message) unreadLength() (longest int64) {
	for i := range m.tokens {
		if d, ok := m.durationAt(i); ok && !m.tokens[i].used && d.length < 24*time.Hour {
			longest = max(longest, (d.length + d.spread).Truncate(time.Minute).Milliseconds())
		}
	}
	return longest
}

// lasting reports whether the length of time at token i says how long something took.
func (m *message) lasting(i int) bool {
	before := m.tokens[max(0, i-4):i]
	return slices.ContainsFunc(before, func(t token) bool { return t.is(forWord, lasts) && t.clause == m.tokens[i].clause }) && !m.negated(extent{i - len(before), i})
}

// leeway is how much further than usual a span reaches for a length that people round, such as "an hour ago".
func leeway(d duration) time.Duration {
	return max(0, min(d.length/6, 10*time.Minute)-margin).Truncate(time.Minute)
}

func (m *message) relativeAt(i int) *moment {
	t := &m.tokens[i]
	found := &moment{extent: extent{i, i + 1}, role: roleFirm, relative: true}
	switch {
	case t.is(justNow), t.is(present) && (m.hasKind(m.clauseAt(i), trouble) && !m.hasKind(m.clauseAt(i), plea) || t.pause > space && m.next(i+1).text == ""):
		found.role, found.shift = roleFaint, -margin
		return found
	case t.is(recent):
		d, ok := m.durationAt(i + 1)
		if size := m.next(i + 1).meaning[unit]; size > 0 {
			d, ok = duration{length: time.Duration(size) * time.Second, end: i + 2}, true
		}
		if !ok || d.length >= 24*time.Hour || m.next(i+1).text == "" {
			return nil
		}
		found.end = d.end
		// "The last 10 minutes of the class" does not count from now.
		if m.next(d.end).is(of) || d.length > time.Hour || m.find(daysAgo, weekday) != nil {
			found.doubt = fmt.Sprintf("%q does not say when", m.quote(found.extent))
		}
		return found.since(d)
	}
	first := i
	if t.is(agoFirst) {
		first++
	}
	d, ok := m.durationAt(first)
	found.end = d.end
	if !ok || d.length >= 24*time.Hour || first == i && !m.next(d.end).is(ago) {
		return nil
	}
	if first == i {
		found.end++
	}
	// It may be only the end of a length: "1 day and 13 hours", "1500 minutes".
	lead := m.prev(m.phraseStart(first, func(t *token) bool { return t.is(conjunction) }))
	if !lead.used && (lead.is(unit) || m.token(first).is(unit) && hasDigit(lead.text)) || d.vague && d.length == time.Hour {
		found.doubt = fmt.Sprintf("%q is too rough", m.quote(found.extent))
	}
	if d.vague {
		return found.since(d)
	}
	found.shift, found.before, found.after = -d.length, leeway(d)+d.spread, leeway(d)
	return found
}

// since makes a moment all the time of a length before now. "A few minutes" are ten, and "a few seconds" two minutes.
func (o *moment) since(d duration) *moment {
	if d.vague {
		d.length = max(10*d.length, margin)
	}
	o.before, o.after = min(d.length+d.spread, 59*time.Minute)-margin, -margin
	return o
}

func (m *message) timeOfDayAt(i int) *moment {
	c, ok := m.clockAt(i)
	// After a time, "-05:00" is its offset from UTC.
	if t, before := m.token(i), m.token(i-1); !ok || t.pause == dash && westOffset.MatchString(t.text) &&
		(before.key == "utc" || before.key == "gmt" || len(m.moments) > 0 && m.moments[len(m.moments)-1].end == i && m.moments[len(m.moments)-1].clock != nil) {
		return nil
	}
	found := &moment{extent: extent{i, c.end}, role: roleFirm, clock: &c}
	loose := c.bare || c.dotted
	if last, ok := m.rangeEnd(i, c); ok {
		found.end, found.lasts, loose = last.end, c.until(last), loose && (last.bare || last.dotted)
		found.oneMinute = found.lasts == 0
		if ends := last.minutes(0); len(ends) == 1 {
			start := (ends[0] - found.lasts + 24*60) % (24 * 60)
			found.clock = &clockTime{hour: start / 60 % 12, minute: start % 60, half: start / 60 / 12 * 12}
		}
	}
	if m.next(found.end).is(figure) && loose || m.next(found.end).is(unit) && !m.next(found.end).is(dayPart) || loose && !m.looksLikeTime(found.extent, c) {
		return nil
	}
	if loose {
		found.role = roleFaint
		if m.roleOf(found) == roleFirm {
			found.role = rolePlain
		}
	}
	if c.rough {
		found.before, found.after = 8*time.Minute, 8*time.Minute
	}
	switch lead := m.prev(i); {
	case !c.valid():
		found.clock, found.doubt = nil, fmt.Sprintf("%q is not a time of day", m.quote(found.extent))
	case found.lasts > 60:
		found.role, found.doubt = min(found.role, roleFaint), fmt.Sprintf("%q is over an hour, and a verdict covers an hour at most", m.quote(found.extent))
	case lead.used || !lead.is(after, before):
	case !m.prev(i - 1).is(just):
		found.first--
		found.doubt = fmt.Sprintf("%q does not say when", m.quote(found.extent))
	case lead.is(after):
		found.first, found.after = i-2, 8*time.Minute
	default:
		found.first, found.before = i-2, 8*time.Minute
	}
	return found
}

// rangeEnd reads the second time of "8:10 to 8:25pm".
func (m *message) rangeEnd(i int, c clockTime) (clockTime, bool) {
	next := c.end
	switch link := m.token(next); {
	case link.pause <= space && (link.is(to) || link.is(conjunction) && m.prev(i).is(from) && m.prev(i).key != "from"):
		next++
		if m.next(next).is(at) {
			next++
		}
	case link.pause != dash:
		return c, false
	}
	last, ok := m.clockAt(next)
	if !ok || !last.valid() || !c.valid() || c.bare && c.full && !last.bare {
		return c, false
	}
	// "15:14-05:00" is a time and its offset from UTC.
	offset := next == c.end && westOffset.MatchString(m.token(next).text) && last.end == next+1 && (c.until(last) > 4*60 || m.token(i).pause == glued)
	hasLength := c.until(last) > 0 || strings.Count(m.token(next).text, ":") == 2
	return last, !offset && (!last.bare || c.bare || m.prev(i).is(from) && !m.next(last.end).is(unit)) && hasLength
}

// looksLikeTime reports whether the words around "8" or "20.14" make it a time, and not a price, a version or a count.
func (m *message) looksLikeTime(e extent, c clockTime) bool {
	lead, follows := m.prev(e.first), m.next(e.end)
	if lead.is(figure) || lead.is(at) && lead.key != "at" && m.prev(e.first-1).is(figure) {
		return false
	}
	dated := lead.is(daysAgo, weekday, dayPart) || follows.is(daysAgo, weekday, dayPart) || m.zoneAt(e.end, true) != nil
	if c.dotted {
		return dated || lead.is(at, from, after, before, trouble) || lead.used || lead.text == "" || isNumber(lead.text) || m.token(e.first).opener == '@'
	}
	ends := follows.text == "" || follows.is(conjunction, in, on, determiner, writer, daysAgo, weekday, dayPart) || follows.key == "it" || follows.key == "at" || dated
	// "2014" and "since 2014" are a room or a year.
	if c.full && (lead.is(to, after, before, from) || lead.key == "since" || lead.key == "by") {
		return false
	}
	// A bare number needs one sign of a time: "0815 yesterday", "at 8", "from 8 on", or "yesterday 8".
	first := m.token(e.first)
	military := dated && len(first.text) == 4 && first.text[0] == '0'
	introduced := lead.is(at, after, before) || first.opener == '@' || lead.is(from) && e.end > c.end
	afterDay := dated && !c.full && lead.is(daysAgo, dayPart)
	return ends && !m.token(e.end).piece && (military || introduced || afterDay)
}

// shiftAt reads "20 minutes later", "half an hour into" and "after ten minutes".
func (m *message) shiftAt(i int) *moment {
	first := i
	if m.tokens[i].is(after) {
		first++
		if m.next(first).is(at) {
			first++
		}
	}
	d, ok := m.durationAt(first)
	if !ok || d.length >= 24*time.Hour || m.prev(i).is(forWord) {
		return nil
	}
	found := &moment{extent: extent{i, d.end + 1}, role: roleFirm, shifted: 1, shift: d.length, before: leeway(d), after: leeway(d) + d.spread}
	switch t, follows := m.next(d.end), m.next(d.end+1); {
	case first > i:
		found.end, found.ofStart = d.end, true
	case t.is(later):
		found.shifted = t.meaning[later]
	case t.is(before):
		found.shifted = -1
	case t.is(into), t.key == "in" && (follows.text == "" || follows.key == "it" || follows.is(conjunction, suffers, writer) || m.clauseHas(d.end, trouble)):
		found.ofStart = true
	case !t.is(after):
		return nil
	}
	if d.vague && d.length > time.Second {
		found.shift, found.before, found.after = 5*d.length, 3*time.Minute, 3*time.Minute
		if d.length > time.Minute {
			found.doubt = fmt.Sprintf("%q is too rough", m.quote(found.extent))
		}
	}
	return found
}

// instantAt reads a Unix time, as a log gives it.
func (m *message) instantAt(i int) *moment {
	t := &m.tokens[i]
	if !isNumber(t.text) || len(t.text) != 10 && len(t.text) != 13 || !m.prev(i).is(at) && m.prev(i).key != "ts" && m.prev(i).key != "timestamp" {
		return nil
	}
	return &moment{extent: extent{i, i + 1}, role: roleFirm, instant: int64(number(t.text[:10])) * 1000}
}

// roleOf says what a time is said of, by the nearest telling word in its clause.
func (m *message) roleOf(o *moment) role {
	lead, follows := m.prev(o.first), m.next(o.end)
	// "The 7pm class" and "the class at 7pm" say when the class began.
	began := lead.is(determiner) && !lead.is(dayPart) && !follows.is(trouble) || o.round() && (lead.is(event) || lead.is(at, from) && m.namesOccasion(o.first-2))
	if m.tokens[o.first].signature || o.clock != nil && (began || m.stamps(o) || lead.is(forWord) || follows.is(present)) {
		return roleAside
	}
	c := m.clauseOf(o.extent)
	for i := o.first - 1; i >= c.first; i-- {
		switch t := &m.tokens[i]; {
		case t.is(trouble):
			return roleFirm
		case t.is(to) && i >= o.first-2 && t.key != "to":
			return rolePlain // "fine until 20:14"
		case m.failsToJoin(i):
			return rolePlain // "I couldn't join at 20:14"
		case t.is(aside), t.is(errand) && (o.first-i <= 3 || t.is(reports) && m.prev(i).is(writer)), t.is(starts) && o.round() && !m.hasKind(c, trouble):
			return roleAside
		}
	}
	switch before := m.clauseAt(c.first - 1); {
	case o.shifted == 0 && m.hasKind(extent{o.end, c.end}, trouble):
		return roleFirm
	// "I joined late (around 6:10)"
	case m.tokens[c.first].opener == '(' && m.hasKind(before, aside) && !m.hasKind(before, trouble):
		return roleAside
	}
	return rolePlain
}

// namesOccasion reports whether the token at i may be what a time is the start of: "class", or "the break".
func (m *message) namesOccasion(i int) bool {
	return m.token(i+1).pause == space && (m.token(i).is(event) || m.token(i).unknown() && m.prev(i).is(determiner))
}

// stamps reports whether a time opens or heads a line of a chat or a log, and so says when that was written.
func (m *message) stamps(o *moment) bool {
	head := o.first
	for m.token(head).pause != newLine && head > o.first-longestNounPhrase && (m.token(head-1).used || m.token(head-1).meaning == nil || m.token(head-1).is(alsoName)) {
		head--
	}
	bracketed := m.token(o.end).opener == ']' || m.token(head).opener == '[' && !m.hasColon(head, o.first) || m.token(o.first).opener == '['
	speaks := !m.token(head).unknown() && m.hasColon(o.end, o.end+3) && !m.token(o.end).is(trouble, media, roomLabel)
	heads := m.token(head).unknown() && o.end < len(m.tokens) && m.token(o.end).pause == newLine && m.token(o.first).opener != ','
	return bracketed || m.token(head).pause == newLine && (speaks || heads)
}

// anchorShifts gives each shift the time that it counts from.
func (m *message) anchorShifts() {
	for i, o := range m.moments {
		if o.shifted == 0 || o.doubt != "" {
			continue
		}
		var anchors []*moment
		for _, earlier := range m.moments[:i] {
			if earlier.clock != nil || earlier.relative {
				anchors = append(anchors, earlier)
			}
		}
		// "After", "before" and "into" have an object: a time, the joining or the start. "The break" is none that we know.
		object := m.token(o.end-1).is(after, before, into) && m.next(o.end).text != ""
		near := func(kinds ...kind) bool {
			return object && slices.ContainsFunc(m.tokens[o.end:min(o.end+4, len(m.tokens))], func(t token) bool { return t.is(kinds...) })
		}
		switch {
		case object && i+1 < len(m.moments) && m.moments[i+1].clock != nil && m.moments[i+1].first <= o.end+5 &&
			!slices.ContainsFunc(m.tokens[o.end:max(o.end, m.moments[i+1].first)], func(t token) bool { return t.is(trouble) }):
			anchors = []*moment{m.moments[i+1]}
			anchors[0].role = roleAside
		case near(position) || object && !near(joined, starts, event):
			anchors = nil
		case near(joined) && !slices.ContainsFunc(anchors, func(a *moment) bool {
			return m.token(a.first-2).is(joined) || len(anchors) == 1 && m.find(event, starts) == nil
		}):
			o.atJoin, o.shift = true, o.shift*time.Duration(o.shifted)
			continue
		case !o.ofStart && !object && len(anchors) > 0 && m.glosses(o, anchors[len(anchors)-1]):
			anchors = nil
		case !o.ofStart && !object:
			anchors = anchors[max(0, len(anchors)-1):]
		}
		if len(anchors) == 0 {
			o.atJoin, o.doubt = o.ofStart, fmt.Sprintf("%q does not say from when", m.quote(o.extent))
			continue
		}
		a := anchors[0]
		if len(anchors) > 1 || a.lasts > 0 && !o.ofStart {
			o.doubt = fmt.Sprintf("%q does not say from when", m.quote(o.extent))
		}
		o.anchor, o.clock, o.relative, o.shift = a, a.clock, a.relative, a.shift+o.shift*time.Duration(o.shifted)
		if a.role < roleFirm && o.role > roleAside {
			a.role = roleAside
		}
	}
}

// glosses reports whether a shift only says when another time was, as in "it came back at 19:45, ten minutes later".
// It then stands right after that time, with nothing of its own, and no trouble follows it.
func (m *message) glosses(shift, other *moment) bool {
	between, rest := extent{other.end, max(other.end, shift.first)}, extent{shift.end, m.sentenceOf(shift.extent).end}
	adjoins := every(between, func(i int) bool { return m.frames(i) && !m.tokens[i].is(conjunction, again, trouble) })
	return adjoins && m.tokens[other.first].sentence == m.tokens[shift.first].sentence && m.bare(m.clauseOf(shift.extent)) && !m.hasKind(rest, trouble, again)
}
