// Package tally holds what a benchmark run counted, and turns it into figures.
// Everything in a Result adds up, over workers and over machines.
package tally

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"example.com/freezeframe/internal/tools/load/plan"
)

// Version is that of a Result in JSON.
const Version = 1

// Result is what one or more parts of a run counted.
type Result struct {
	Version int       `json:"version"`
	Load    plan.Load `json:"load"`
	Parts   []int     `json:"parts"`
	// Setting describes the cluster and its fault, in words.
	Setting string  `json:"setting,omitzero"`
	Slices  []Slice `json:"slices"`

	// Reports counts the whole run, and Keynote the keynote's share.
	Reports Reports `json:"reports"`
	Keynote Reports `json:"keynote"`
	Dials   int64   `json:"dials"`
	Ramp    Ramp    `json:"ramp"`
	// Lag is how late the workers' ticks ran. If it is large, the generator was the limit.
	Lag          Waits `json:"lag"`
	Registration Waits `json:"registration"`
	Timelines    Waits `json:"timelines"`
	Finality     Waits `json:"finality"`
	// RightVerdict is the time from a live fault's start to its first right verdict.
	RightVerdict Waits    `json:"right_verdict"`
	Outcomes     Outcomes `json:"outcomes"`
	Checks       Checks   `json:"checks"`
	Disk         Disk     `json:"disk"`
	Chores       []Chore  `json:"chores,omitzero"`
	Storm        Storm    `json:"storm,omitzero"`
	// Nodes has what each node of the benchmark's own cluster did in the measured time.
	Nodes []NodeTime `json:"nodes,omitzero"`
	// Premature counts the refused tickets whose person was unknown because their registration had not been acknowledged yet.
	Premature int64 `json:"premature,omitzero"`
	// Refusals counts the tickets that got no verdict, Shortfalls those that were wrong or inconclusive, and Complaints all else that went wrong.
	Refusals   Reasons `json:"refusals,omitzero"`
	Shortfalls Reasons `json:"shortfalls,omitzero"`
	Complaints Reasons `json:"complaints,omitzero"`
	// Unread has, for each server that gave no reading at some time, the slices whose figures leave it out.
	Unread map[string][]int `json:"unread,omitzero"`
}

// Ramp counts the registrations that were due while the rooms opened.
type Ramp struct {
	Sessions int64 `json:"sessions"`
	// Seconds is the time from the start to the last one's acknowledgement.
	Seconds float64 `json:"seconds"`
	// Waits are those of the requests.
	Waits Waits `json:"waits"`
}

// Reports counts distinct reports: the second copy of one that is sent twice is not counted.
type Reports struct {
	Offered int64 `json:"offered"`
	Acked   int64 `json:"acked"`
	// Refusals counts the times that a session's reports were refused, however many it had sent.
	Refusals int64 `json:"refusals,omitzero"`
}

// Slice is one stretch of the measured time. A report is offered in the slice in which it is due,
// and acked in the one in which its ack comes. A ticket belongs to the slice in which it is due.
type Slice struct {
	Reports Reports `json:"reports"`
	// Timely counts the offered reports that were acknowledged by the time that the rooms had closed.
	Timely int64 `json:"timely"`
	// Messages counts a packed message once for each session with reports in it, so that reports a message show the pace.
	Messages    int64 `json:"messages"`
	Connections int64 `json:"connections"`
	// Acks holds all reports' waits, and PromptAcks those of the sessions that ask the server not to put acks off.
	Acks       Waits `json:"acks"`
	PromptAcks Waits `json:"prompt_acks"`
	// Answers holds the waits of all tickets that got a verdict. Tickets holds all tickets, with a miss as an endless wait.
	Answers   Waits      `json:"answers"`
	Tickets   Waits      `json:"tickets"`
	Misses    int64      `json:"misses"`
	Storm     StormSlice `json:"storm,omitzero"`
	Nodes     Usage      `json:"nodes"`
	Edges     Usage      `json:"edges"`
	Generator Usage      `json:"generator"`
}

// Usage is what some processes used in a slice, and the memory that they held at its end.
type Usage struct {
	CPUSeconds float64 `json:"cpu_seconds"`
	Memory     float64 `json:"memory_bytes"`
	// Unread counts the processes that gave no reading, as when they are down.
	Unread int `json:"unread,omitzero"`
}

// Outcome is how a ticket ended.
type Outcome string

// The outcomes. The last five are misses.
const (
	Right     Outcome = "right"     // the true side and culprit
	Undecided Outcome = "undecided" // provisional and inconclusive: reports were still on their way
	Lesser    Outcome = "lesser"    // provisional, and true of a lesser episode: the reports on the worst were still on their way
	Ungraded  Outcome = "ungraded"  // answered, but the truth is borderline or cannot be told from the reports
	Unproven  Outcome = "unproven"  // inconclusive for good, though the reports can show the culprit
	Wrong     Outcome = "wrong"     // another side or culprit
	Differs   Outcome = "differs"   // final, and not what diagnose finds
	Refused   Outcome = "refused"
	Failed    Outcome = "failed"
)

// Miss reports whether the outcome counts as no answer.
func (o Outcome) Miss() bool { return o != Right && o != Undecided && o != Lesser && o != Ungraded }

// Outcomes counts tickets.
type Outcomes map[Outcome]int64

// Add counts some more tickets with an outcome.
func (o *Outcomes) Add(outcome Outcome, tickets int64) {
	if *o == nil {
		*o = Outcomes{}
	}
	(*o)[outcome] += tickets
}

func (o *Outcomes) merge(other Outcomes) {
	for outcome, tickets := range other {
		o.Add(outcome, tickets)
	}
}

func (o Outcomes) total() (tickets int64) {
	for _, n := range o {
		tickets += n
	}
	return tickets
}

func (o Outcomes) String() string {
	var each []string
	for _, outcome := range []Outcome{Right, Undecided, Lesser, Ungraded, Unproven, Wrong, Differs, Refused, Failed} {
		each = append(each, fmt.Sprintf("%d %s", o[outcome], outcome))
	}
	return strings.Join(each, ", ")
}

// Checks counts what was verified after the run.
type Checks struct {
	// Digests were compared with those of diagnose. Final of them were of final verdicts, and Keynote on the keynote.
	Digests   int64 `json:"digests"`
	Final     int64 `json:"final"`
	Keynote   int64 `json:"keynote"`
	Different int64 `json:"different"`
	// Exported acknowledged reports were looked for in recordings. Faulty ones were absent, repeated or changed.
	Exported int64 `json:"exported"`
	Faulty   int64 `json:"faulty"`
	// Covered is the keynote's reports by its coverage, if that was asked.
	Covered int64 `json:"covered"`
	// Undone counts the checks that could not be made.
	Undone int64 `json:"undone"`
}

// Disk is what all nodes hold. Sealed counts a report once for each copy in History.
type Disk struct {
	History float64 `json:"history_bytes"`
	Sealed  float64 `json:"sealed_reports"`
	Log     float64 `json:"log_bytes"`
}

// Chore is the time that one job took on the idle cluster after the run.
type Chore struct {
	Name    string  `json:"name"`
	Count   int64   `json:"count"`
	Unit    string  `json:"unit"`
	Seconds float64 `json:"seconds"`
}

// New returns an empty result.
func New(load plan.Load) *Result {
	return &Result{Version: Version, Load: load, Slices: make([]Slice, load.Slices()), Outcomes: Outcomes{}, Unread: map[string][]int{}}
}

// At returns the slice of a time in Unix ms, or nil outside the measured time.
func (r *Result) At(ms int64) *Slice {
	since := time.Duration(ms-r.Load.Start)*time.Millisecond - r.Load.Ramp - r.Load.Warmup
	if since < 0 || since >= r.Load.Duration {
		return nil
	}
	return &r.Slices[since/r.Load.Slice]
}

// Complain notes one thing that went wrong.
func (r *Result) Complain(format string, args ...any) {
	r.Complaints.Add(fmt.Sprintf(format, args...), 1)
}

// Registered counts a request that registered some sessions.
func (r *Result) Registered(sessions int, due, acked time.Time) {
	// A room's first sessions are registered a little over a second after it opens.
	const trail = 2 * time.Second
	start := time.UnixMilli(r.Load.Start)
	switch {
	case !due.Before(r.Load.Measured()):
		r.Registration.Add(acked.Sub(due))
	case due.Before(start.Add(r.Load.Ramp + trail)):
		r.Ramp.Sessions += int64(sessions)
		r.Ramp.Seconds = max(r.Ramp.Seconds, acked.Sub(start).Seconds())
		r.Ramp.Waits.Add(acked.Sub(due))
	}
}

// Ticket counts a ticket that was due at a time in Unix ms.
func (r *Result) Ticket(due int64, wait time.Duration, outcome Outcome) {
	s := r.At(due)
	r.Outcomes[outcome]++
	if outcome != Refused && outcome != Failed {
		s.Answers.Add(wait)
	}
	if outcome.Miss() {
		s.Misses++
		wait = Never
	}
	s.Tickets.Add(wait)
}

// Merge adds the counts of other workers or parts of the same run.
func (r *Result) Merge(o *Result) error {
	switch {
	case o.Version != Version:
		return fmt.Errorf("the result has version %d, not %d", o.Version, Version)
	case o.Load != r.Load || len(o.Slices) != len(r.Slices):
		return errors.New("the results are of different runs")
	case slices.ContainsFunc(o.Parts, func(part int) bool { return slices.Contains(r.Parts, part) }):
		return errors.New("a part is given twice")
	}
	r.Parts = append(r.Parts, o.Parts...)
	if r.Setting == "" {
		r.Setting = o.Setting
	}
	for i := range r.Slices {
		r.Slices[i].merge(&o.Slices[i])
	}
	r.Reports.merge(o.Reports)
	r.Keynote.merge(o.Keynote)
	r.Dials += o.Dials
	r.Premature += o.Premature
	r.Chores = append(r.Chores, o.Chores...)
	r.Nodes = append(r.Nodes, o.Nodes...)
	r.Storm.merge(&o.Storm)
	r.Lag.Merge(o.Lag)
	r.Registration.Merge(o.Registration)
	r.Timelines.Merge(o.Timelines)
	r.Finality.Merge(o.Finality)
	r.RightVerdict.Merge(o.RightVerdict)
	r.Outcomes.merge(o.Outcomes)
	c, d := &r.Checks, o.Checks
	*c = Checks{c.Digests + d.Digests, c.Final + d.Final, c.Keynote + d.Keynote, c.Different + d.Different, c.Exported + d.Exported, c.Faulty + d.Faulty, c.Covered + d.Covered, c.Undone + d.Undone}
	r.Disk = Disk{r.Disk.History + o.Disk.History, r.Disk.Sealed + o.Disk.Sealed, r.Disk.Log + o.Disk.Log}
	r.Ramp.Sessions, r.Ramp.Seconds = r.Ramp.Sessions+o.Ramp.Sessions, max(r.Ramp.Seconds, o.Ramp.Seconds)
	r.Ramp.Waits.Merge(o.Ramp.Waits)
	r.Refusals.merge(o.Refusals)
	r.Shortfalls.merge(o.Shortfalls)
	r.Complaints.merge(o.Complaints)
	maps.Copy(r.Unread, o.Unread)
	return nil
}

func (r *Reports) merge(o Reports) {
	*r = Reports{r.Offered + o.Offered, r.Acked + o.Acked, r.Refusals + o.Refusals}
}

func (u *Usage) merge(o Usage) {
	*u = Usage{u.CPUSeconds + o.CPUSeconds, u.Memory + o.Memory, u.Unread + o.Unread}
}

func (s *Slice) merge(o *Slice) {
	s.Reports.merge(o.Reports)
	s.Timely += o.Timely
	s.Messages += o.Messages
	s.Connections += o.Connections
	s.Acks.Merge(o.Acks)
	s.PromptAcks.Merge(o.PromptAcks)
	s.Answers.Merge(o.Answers)
	s.Tickets.Merge(o.Tickets)
	s.Misses += o.Misses
	s.Storm.merge(&o.Storm)
	s.Nodes.merge(o.Nodes)
	s.Edges.merge(o.Edges)
	s.Generator.merge(o.Generator)
}

// Whole reports whether the result holds every part of its run.
func (r *Result) Whole() bool { return len(r.Parts) == r.Load.Parts }

// Err says what the cluster got wrong or left undone, if anything. Slowness is never an error.
func (r *Result) Err() error {
	var errs []error
	fail := func(n int64, what string) {
		if n > 0 {
			errs = append(errs, fmt.Errorf("%d %s", n, what))
		}
	}
	fail(r.Reports.Offered-r.Reports.Acked, "reports were never acknowledged")
	fail(r.Checks.Faulty, "acknowledged reports are absent, repeated or changed")
	fail(r.Checks.Different, "verdicts differ from diagnose")
	fail(r.Checks.Undone, "checks could not be made")
	if r.Whole() && r.Checks.Covered > 0 {
		fail(r.Keynote.Acked-r.Checks.Covered, "acknowledged reports are missing from the keynote's coverage")
		fail(r.Checks.Covered-r.Keynote.Offered, "reports too many are in the keynote's coverage")
	}
	return errors.Join(errs...)
}
