package tally

import (
	"fmt"
	"maps"
	"slices"
	"time"
)

// AtOnce is the time within which a ticket's first answer must be right.
const AtOnce = 2 * time.Second

// The kinds of ticket whose waits have targets. Every ticket is of the first.
const (
	AllTickets   = "all"
	Acknowledged = "with the person's reports acknowledged"
	ServerAway   = "while a server is away"
)

// Storm counts the tickets of a real storm. Each is one or more calls.
type Storm struct {
	// Online has the first answers of the tickets that count. LeftOut has those of the tickets that were asked
	// while a bad link kept their person's reports on the span from the service, or the faulty sender's.
	Online  Outcomes `json:"online,omitzero"`
	LeftOut Outcomes `json:"left_out,omitzero"`
	// Slow counts the online tickets whose first answer was right, but not within AtOnce.
	Slow int64 `json:"slow"`
	// Several counts the online tickets that have more than one right answer, as their span has episodes of like size.
	Several int64 `json:"several"`
	// Undecided counts the online tickets whose first answer was inconclusive, by cause.
	Undecided Reasons `json:"undecided,omitzero"`
	// UntilRight is the time from a left-out ticket to its first right answer. Of those that had none, StillHeld counts the ones whose
	// reports had not come by their last call, and NeverRight the others.
	UntilRight Waits `json:"until_right"`
	StillHeld  int64 `json:"still_held"`
	NeverRight int64 `json:"never_right"`

	// Calls has the waits of all calls, polls and retries included, with one that got no verdict as endless. Unanswered counts those.
	Calls      Waits `json:"calls"`
	Unanswered int64 `json:"unanswered"`
	// FirstWaits has the waits for first answers, by kind of ticket, with one that got no verdict as endless. A ticket is of several kinds.
	FirstWaits map[string]*Waits `json:"first_waits,omitzero"`
}

// Tickets is how many were asked.
func (s *Storm) Tickets() int64 { return s.Online.total() + s.LeftOut.total() }

// AddOnline counts the first answer of a ticket that is not left out.
func (s *Storm) AddOnline(outcome Outcome, wait time.Duration, severalRight bool) {
	s.Online.Add(outcome, 1)
	if outcome == Right && wait > AtOnce {
		s.Slow++
	}
	if severalRight {
		s.Several++
	}
}

// Waits returns the first waits of a kind of ticket.
func (s *Storm) Waits(kind string) *Waits {
	if s.FirstWaits == nil {
		s.FirstWaits = map[string]*Waits{}
	}
	if s.FirstWaits[kind] == nil {
		s.FirstWaits[kind] = new(Waits)
	}
	return s.FirstWaits[kind]
}

func (s *Storm) merge(o *Storm) {
	s.Online.merge(o.Online)
	s.LeftOut.merge(o.LeftOut)
	s.Undecided.merge(o.Undecided)
	s.UntilRight.Merge(o.UntilRight)
	s.Calls.Merge(o.Calls)
	s.Slow += o.Slow
	s.Several += o.Several
	s.StillHeld += o.StillHeld
	s.NeverRight += o.NeverRight
	s.Unanswered += o.Unanswered
	for kind, waits := range o.FirstWaits {
		s.Waits(kind).Merge(*waits)
	}
}

// StormFigures are a storm's headline numbers.
type StormFigures struct {
	// The first two are of the online tickets whose truth the reports can show.
	RightAtOncePercent float64 `json:"right_at_once_percent"`
	WrongPercent       float64 `json:"wrong_percent"`
	LeftOutPercent     float64 `json:"left_out_percent"`
	UnansweredPercent  float64 `json:"calls_unanswered_percent"`
	CallsPerTicket     float64 `json:"calls_per_ticket"`
}

// Figures returns the headline numbers.
func (s *Storm) Figures() StormFigures {
	graded, calls, tickets := float64(s.graded()), float64(s.Calls.Spread().Count), float64(s.Tickets())
	return StormFigures{
		RightAtOncePercent: 100 * ratio(float64(s.Online[Right]-s.Slow), graded),
		WrongPercent:       100 * ratio(float64(s.Online[Wrong]+s.Online[Differs]), graded),
		LeftOutPercent:     100 * ratio(float64(s.LeftOut.total()), tickets),
		UnansweredPercent:  100 * ratio(float64(s.Unanswered), calls),
		CallsPerTicket:     ratio(calls, tickets),
	}
}

func (s *Storm) graded() int64 { return s.Online.total() - s.Online[Ungraded] }

func (r *Result) printStorm(line printer, baseline *Result) {
	s, f := &r.Storm, r.Storm.Figures()
	slow := s.Waits(AllTickets).Spread().P99
	slowest := s.Waits(AllTickets).atLeast(slow)
	for _, kind := range slices.Sorted(maps.Keys(s.FirstWaits)) {
		waits := s.FirstWaits[kind]
		line("first answers", "%s: %s; %d of the slowest %d", kind, waits.Spread(), waits.atLeast(slow), slowest)
	}
	s.Undecided.print(line, "undecided")
	line("left out", "%.1f%% of %d tickets; first answers: %s", f.LeftOutPercent, s.Tickets(), s.LeftOut)
	line("until right", "%s; %d were still held back at their last call, and %d others never right", s.UntilRight.Spread(), s.StillHeld, s.NeverRight)
	line("online", "first answers: %s; %d of the right ones took over %s; %d had several right answers", s.Online, s.Slow, AtOnce, s.Several)
	line("calls", "%.2f a ticket; %s", f.CallsPerTicket, s.Calls.Spread())
	var measured Reports
	for i := range r.Slices {
		measured.merge(r.Slices[i].Reports)
	}
	line("refused", "%.2f%% of the calls got no verdict; reports were refused %d times, and %d times outside the measured time",
		f.UnansweredPercent, measured.Refusals, r.Reports.Refusals-measured.Refusals)
	line("CPU a ticket", "%s", r.ticketCost(baseline))
	line("right at once", "%.2f%% of %d, and %.2f%% wrong", f.RightAtOncePercent, s.graded(), f.WrongPercent)
	line(fmt.Sprintf("worst %.0f s", r.Load.Slice.Seconds()), "%s", r.worstSlice())
	line("storm", "%s", r.stormGist(baseline, measured.Refusals))
}

// stormGist has every figure for which the main job has a target, in one short line.
func (r *Result) stormGist(baseline *Result, refusedReports int64) string {
	s, f := &r.Storm, r.Storm.Figures()
	p99 := func(kind string) string {
		if waits := s.FirstWaits[kind]; waits != nil {
			return millis(waits.Spread().P99)
		}
		return "none"
	}
	cost := fmt.Sprintf("CPU a ticket %.1f ms", r.perTicket(r.serverCores()-baseline.serverCores()))
	if baseline == nil {
		cost += " with the reports' cost"
	}
	return fmt.Sprintf("seed %d, %d tickets: right at once %.2f%%, wrong %.2f%%; refused %d calls, %d reports; "+
		"p99 acknowledged %s, p99 all %s, p99 server away %s; %s, %.2f calls a ticket, %.2f cores; %d of %d digests differ, %d final",
		r.Load.Seed, s.Tickets(), f.RightAtOncePercent, f.WrongPercent, s.Unanswered, refusedReports,
		p99(Acknowledged), p99(AllTickets), p99(ServerAway), cost, f.CallsPerTicket, r.serverCores(), r.Checks.Different, r.Checks.Digests, r.Checks.Final)
}

// serverCores is what the nodes and edges used together, or 0 for no result.
func (r *Result) serverCores() float64 {
	if r == nil {
		return 0
	}
	f := r.Figures()
	return f.Nodes.Cores + f.Edges.Cores
}

// perTicket spreads the use of some cores over the tickets, in ms.
func (r *Result) perTicket(cores float64) float64 {
	return cores * float64(r.Load.Duration.Milliseconds()) / float64(r.Storm.Tickets())
}

// ticketCost words the servers' CPU time for one ticket with its polls, retries and timelines.
func (r *Result) ticketCost(baseline *Result) string {
	if baseline == nil {
		return fmt.Sprintf("under %.1f ms, which has the reports' cost in it too; --baseline takes that off", r.perTicket(r.serverCores()))
	}
	ms := r.perTicket(r.serverCores() - baseline.serverCores())
	return fmt.Sprintf("%.1f ms, or %.1f ms a call: %.2f cores, against %.2f with no tickets", ms, ms/r.Storm.Figures().CallsPerTicket, r.serverCores(), baseline.serverCores())
}
