package ledger

import "example.com/freezeframe/internal/lane/clock"

// All in ms.
const (
	// A Calendar reaches back further than clients gather reports, and serves until calendarAhead after it was made.
	calendarBack, calendarAhead = 16 << 10, 4 << 10
	calendarMs                  = calendarBack + calendarAhead
	// The counts of a page take one cache line.
	pageMs = 32
	// longestStep allows for a timer that runs late.
	longestStep = 1100
)

// CalendarSessions is the most that a Calendar takes, as all may be due in the same millisecond.
const CalendarSessions = 1<<16 - 1

// Calendar adds up the debts of steady sessions that are only seconds behind, in a time that does not grow with their number.
//
// It counts the owed reports that end in each millisecond. Those in a span are then the difference of two running totals.
// A session owes one in every span that is a step long and ends after its first debt, so the debtors are a running total too.
type Calendar struct {
	from int64
	// dues counts every owed report, and firsts only each session's first.
	dues, firsts tally
}

// tally counts what happens in each millisecond, and in all those before each page.
type tally struct {
	before [calendarMs/pageMs + 1]int32
	pages  [calendarMs / pageMs]int32
	at     [calendarMs]uint16
}

func (t *tally) add(ms int64, n int32) {
	t.at[ms] += uint16(n)
	t.pages[ms/pageMs] += n
}

func (t *tally) until(ms int64) int {
	ms = min(max(ms, 0), calendarMs)
	n := int(t.before[ms/pageMs])
	for _, more := range t.at[ms-ms%pageMs : ms] {
		n += int(more)
	}
	return n
}

// Reset empties the calendar, for the debts as of now and a little later.
func (c *Calendar) Reset(now int64) { *c = Calendar{from: now - calendarBack} }

// Serves reports whether it can count the debts as of a time.
func (c *Calendar) Serves(now int64) bool { return now <= c.from+calendarMs }

// Takes reports whether a session may be entered.
func (c *Calendar) Takes(s Steady) bool { return s.due >= c.from && s.step <= longestStep }

// Enter adds a session. Sum must follow before the calendar is read.
func (c *Calendar) Enter(s Steady) { c.add(s, 1) }

// Strike takes back an Enter. Sum must follow too.
func (c *Calendar) Strike(s Steady) { c.add(s, -1) }

func (c *Calendar) add(s Steady, n int32) {
	if s.due >= c.from+calendarMs {
		return
	}
	c.firsts.add(s.due-c.from, n)
	for ms := s.due - c.from; ms < calendarMs; ms += int64(s.step) {
		c.dues.add(ms, n)
	}
}

// Sum brings the running totals up to date.
func (c *Calendar) Sum() {
	var dues, firsts int32
	for page := range c.dues.pages {
		dues, firsts = dues+c.dues.pages[page], firsts+c.firsts.pages[page]
		c.dues.before[page+1], c.firsts.before[page+1] = dues, firsts
	}
}

// AddCalendar is AddSteady for a calendar's sessions. It adds nothing, and returns false, if a span may fall between two of a session's debts.
func (d *Debts) AddCalendar(c *Calendar) bool {
	ends := until(d.Ends, d.Now)
	missing, sure := c.debtorsIn(ends)
	awaited, alsoSure := c.debtorsIn(until(d.Open, d.Now))
	if !sure || !alsoSure {
		return false
	}
	d.Owed, d.Missing, d.Awaited = d.Owed+c.owedIn(ends), d.Missing+missing, d.Awaited+awaited
	return true
}

func (c *Calendar) owedIn(span clock.Span) int {
	return max(0, c.dues.until(span.To-c.from)-c.dues.until(span.From-c.from))
}

func (c *Calendar) debtorsIn(span clock.Span) (sessions int, sure bool) {
	const shortestStep = 1000
	if span.Length() <= shortestStep {
		return c.owedIn(span), true // nobody owes two
	}
	sessions = c.firsts.until(span.To - c.from)
	return sessions, sessions == 0 || span.Length() >= longestStep
}
