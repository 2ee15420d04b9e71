package tally

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
)

const gib = 1 << 30

// Figures are a run's headline numbers, for the measured time or for one slice of it.
type Figures struct {
	// Connections is the fewest that were open at the end of any slice.
	Connections       int64   `json:"connections"`
	OfferedPerSecond  float64 `json:"offered_per_second"`
	AckedPerSecond    float64 `json:"acked_per_second"`
	ReportsPerMessage float64 `json:"reports_per_message"`
	Acks              Spread  `json:"acks"`
	PromptAcks        Spread  `json:"prompt_acks"`
	Tickets           Spread  `json:"tickets"`
	Answers           Spread  `json:"answers"`
	Misses            int64   `json:"misses"`
	Nodes             Cost    `json:"nodes"`
	Edges             Cost    `json:"edges"`
	Generator         Cost    `json:"generator"`
}

// Cost is what some processes used. MicrosPerReport is by acknowledged report, and Memory the most in any slice.
type Cost struct {
	MicrosPerReport float64 `json:"cpu_us_per_report"`
	Cores           float64 `json:"cores"`
	Memory          float64 `json:"memory_bytes"`
	Unread          int     `json:"unread,omitzero"`
}

// Figures returns the figures of the measured time.
func (r *Result) Figures() Figures { return r.figures(r.Slices) }

func (r *Result) figures(over []Slice) Figures {
	var sum Slice
	connections := over[0].Connections
	for i := range over {
		sum.merge(&over[i])
		connections = min(connections, over[i].Connections)
	}
	seconds, acked := float64(len(over))*r.Load.Slice.Seconds(), float64(sum.Reports.Acked)
	// Acks are put off and come in lumps, so what a cluster that kept up has served is what it was offered.
	served := float64(sum.Reports.Offered)
	if sum.Timely < sum.Reports.Offered {
		served = min(served, acked)
	}
	cost := func(of func(*Slice) Usage) Cost {
		used := of(&sum)
		c := Cost{MicrosPerReport: ratio(used.CPUSeconds*1e6, served), Cores: used.CPUSeconds / seconds, Unread: used.Unread}
		for i := range over {
			c.Memory = max(c.Memory, of(&over[i]).Memory)
		}
		return c
	}
	return Figures{
		Connections: connections, OfferedPerSecond: float64(sum.Reports.Offered) / seconds, AckedPerSecond: acked / seconds,
		ReportsPerMessage: ratio(float64(sum.Reports.Offered), float64(sum.Messages)),
		Acks:              sum.Acks.Spread(), PromptAcks: sum.PromptAcks.Spread(),
		Tickets: sum.Tickets.Spread(), Answers: sum.Answers.Spread(), Misses: sum.Misses,
		Nodes:     cost(func(s *Slice) Usage { return s.Nodes }),
		Edges:     cost(func(s *Slice) Usage { return s.Edges }),
		Generator: cost(func(s *Slice) Usage { return s.Generator }),
	}
}

func ratio(a, b float64) float64 {
	if b == 0 {
		return 0
	}
	return a / b
}

// Print writes the result for people: a table of the slices, and then the whole.
// Baseline, if not nil, is the same storm with no tickets.
func (r *Result) Print(w io.Writer, baseline *Result) error {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprint(table, "from\tconnections\toffered/s\tacked/s\ta message\tprompt ack p99\tanswer p50\tp99\tmax\tmisses\tnode cores\tedge cores\tserver GiB\t\n")
	for i := range r.Slices {
		f := r.figures(r.Slices[i : i+1])
		fmt.Fprintf(table, "%.0f s\t%d\t%.0f\t%.0f\t%.1f\t%s\t%s\t%s\t%s\t%d\t%.2f\t%.2f\t%.2f\t\n",
			float64(i)*r.Load.Slice.Seconds(), f.Connections, f.OfferedPerSecond, f.AckedPerSecond, f.ReportsPerMessage, millis(f.PromptAcks.P99),
			millis(f.Answers.P50), millis(f.Answers.P99), millis(f.Answers.Max), f.Misses, f.Nodes.Cores, f.Edges.Cores, (f.Nodes.Memory+f.Edges.Memory)/gib)
	}
	fmt.Fprintln(table)
	if r.Storm.Tickets() > 0 {
		r.printStormSlices(table)
	}
	if err := table.Flush(); err != nil {
		return err
	}
	table = tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	line := func(name, format string, args ...any) { fmt.Fprintf(table, name+"\t"+format+"\n", args...) }
	r.Complaints.print(line, "trouble")
	r.Shortfalls.print(line, "not right")
	r.Refusals.print(line, "no verdict")
	r.printUnread(line)
	f := r.Figures()
	r.printLoad(line, &f)
	if !r.Load.AckOnly {
		r.printAnswers(line, &f)
	}
	for _, c := range r.Chores {
		line(c.Name, "%.2f s for %d %s, %.0f a second", c.Seconds, c.Count, c.Unit, ratio(float64(c.Count), c.Seconds))
	}
	r.printCost(line, &f)
	for i := range r.Nodes {
		r.Nodes[i].print(line, r.Load.Duration)
	}
	if r.Storm.Tickets() > 0 {
		r.printStorm(line, baseline)
	}
	return table.Flush()
}

type printer func(name, format string, args ...any)

// printUnread names the servers that some slices leave out. Those that were lost together share a line.
func (r *Result) printUnread(line printer) {
	servers := map[string][]string{}
	for _, server := range slices.Sorted(maps.Keys(r.Unread)) {
		missed, seconds := r.Unread[server], r.Load.Slice.Seconds()
		when := fmt.Sprintf("in %d slices from %.0f s to %.0f s", len(missed), float64(missed[0])*seconds, float64(missed[len(missed)-1]+1)*seconds)
		servers[when] = append(servers[when], server)
	}
	for _, when := range slices.Sorted(maps.Keys(servers)) {
		line("not metered", "%s: %s", when, strings.Join(servers[when], ", "))
	}
}

func (r *Result) printLoad(line printer, f *Figures) {
	l := &r.Load
	if !r.Whole() {
		line("PARTIAL", "%d of %d parts: merge them all for true rates and costs", len(r.Parts), l.Parts)
	}
	line("cluster", "%s", r.Setting)
	mix := "standard mix"
	if l.Wide {
		mix = "wide mix"
	}
	if l.Storm {
		mix = fmt.Sprintf("real storm in a room that is %s old", l.Measured().Sub(l.KeynoteStart()))
	}
	if l.Twist != "" {
		mix += ", with the twist " + string(l.Twist)
	}
	if l.Calls {
		mix += " with calls for rooms"
	}
	line("load", "the %s, %d participants, a keynote of %d, seed %d, measured for %s", mix, l.Participants, l.Keynote, l.Seed, l.Duration)
	kind := "WebSockets, one a participant"
	if l.JSON {
		kind = "HTTP connections with JSON, one a participant"
	} else if l.Pack > 1 {
		kind = fmt.Sprintf("WebSockets, PACKED with %d sessions each", l.Pack)
	}
	line("connections", "%d %s; %d dials in all", f.Connections, kind, r.Dials)
	line("reports", "%.0f offered/s, %.0f acknowledged/s, %.2f a message; %d of %d acknowledged by the end",
		f.OfferedPerSecond, f.AckedPerSecond, f.ReportsPerMessage, r.Reports.Acked, r.Reports.Offered)
	line("acks", "%s", f.Acks)
	line("prompt acks", "%s", f.PromptAcks)
}

func (r *Result) printAnswers(line printer, f *Figures) {
	line("ramp", "%d sessions registered in %.1f s, %.0f a second; requests waited %s",
		r.Ramp.Sessions, r.Ramp.Seconds, ratio(float64(r.Ramp.Sessions), r.Ramp.Seconds), r.Ramp.Waits.Spread())
	line("registrations", "%s", r.Registration.Spread())
	line("tickets", "%s, with %d misses as endless waits", f.Tickets, f.Misses)
	line("answers alone", "%s", f.Answers)
	line("outcomes", "%s", r.Outcomes)
	line("timelines", "%s", r.Timelines.Spread())
	if !r.Load.Storm {
		line("time to final", "%s", r.Finality.Spread())
		line("time to right verdict", "%s", r.RightVerdict.Spread())
	}
	c := r.Checks
	line("against diagnose", "%d digests (%d final, %d on the keynote), %d differ", c.Digests, c.Final, c.Keynote, c.Different)
	line("saved once", "%d reports in exports, %d faulty; the keynote covers %d of %d acknowledged", c.Exported, c.Faulty, c.Covered, r.Keynote.Acked)
	line("disk", "history %.1f MB, %.1f bytes a report for one copy; log %.1f MB", r.Disk.History/1e6, ratio(r.Disk.History, r.Disk.Sealed), r.Disk.Log/1e6)
}

func (r *Result) printCost(line printer, f *Figures) {
	line("generator", "%.1f us a report, %.2f cores, %.2f GiB; its ticks were late by %s",
		f.Generator.MicrosPerReport, f.Generator.Cores, f.Generator.Memory/gib, r.Lag.Spread())
	line("server memory", "%.2f GiB: nodes %.2f, edges %.2f", (f.Nodes.Memory+f.Edges.Memory)/gib, f.Nodes.Memory/gib, f.Edges.Memory/gib)
	unread := ""
	if n := f.Nodes.Unread + f.Edges.Unread; n > 0 {
		unread = fmt.Sprintf("; %d readings are missing", n)
	}
	line("server CPU", "%.2f us a report: nodes %.2f, edges %.2f; %.2f cores%s",
		f.Nodes.MicrosPerReport+f.Edges.MicrosPerReport, f.Nodes.MicrosPerReport, f.Edges.MicrosPerReport, f.Nodes.Cores+f.Edges.Cores, unread)
}
