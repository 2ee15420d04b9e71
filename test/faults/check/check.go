// Package check holds the record of a fault run against the service's promises.
//
// It knows the public API and what diagnose is made of, and nothing of the cluster's code.
// No check but those of Options.Timed depends on how fast the cluster or the recorder was.
package check

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"time"

	"example.com/freezeframe/test/faults/record"
)

// Promise names a thing that the service must do. docs/promises.md has their terms.
type Promise string

// The promises.
const (
	Durable       Promise = "durable"         // what was acknowledged is in every later export
	Once          Promise = "once"            // nothing is counted twice, changed or invented
	Whole         Promise = "whole"           // an answer reads all that was acknowledged, and says what is owed
	FinalStands   Promise = "final-stands"    // finals agree, and no verdict's status goes back
	SameAsOffline Promise = "same-as-offline" // a digest is the one that diagnose gives
	UpToDate      Promise = "up-to-date"      // a verdict is the one on just what had been acknowledged
	Timelines     Promise = "timelines"       // so are a timeline, a moment, a person, episodes and names, and their counts are whole
	OtherRooms    Promise = "other-rooms"     // other rooms decide a small call's verdict, stay anonymous, and are in its export
	Incidents     Promise = "incidents"       // final incidents are those that diagnose gives
	Webhook       Promise = "webhook"         // each is posted, signed, as it opens and ends, at least once
	Outvoted      Promise = "outvoted"        // a client with odd reports neither hides a fault that honest ones show, nor has it blamed on another
	Clients       Promise = "clients"         // a client library delivers each report once, as it was measured, and what it counts as saved is there
	Understood    Promise = "understood"      // a ticket in free text is about the person and span that it names, and a person is found among all rooms
	Erased        Promise = "erased"          // an erased room or name is never served again
	Expires       Promise = record.Expires    // a span is refused once it has expired, and no sooner
	Restores      Promise = record.Restores   // a cluster restored from a backup keeps all these promises, as of the backup
	Monotonic     Promise = "monotonic"       // no watermark goes back
	NotEarly      Promise = "not-early"       // no window closes within the allowance
	RightTime     Promise = "right-time"      // a time that the service gives is right
	ClearRefusal  Promise = "clear-refusal"   // a valid request fails only with 429 or 503, a reason and Retry-After
	Recovers      Promise = record.Recovers   // no process crashes, and service resumes when the faults end
	Prompt        Promise = "prompt"          // with one process away, tickets are answered within 2 s
	Held          Promise = "held"            // a ticket that asks to wait is answered when there is news or the time is up, and no sooner
	Seamless      Promise = "seamless"        // a rolling restart fails no request at the other processes
	Overload      Promise = "overload"        // an overloaded cluster goes on saving, and service is normal within 10 s of the end
	Archive       Promise = "archive"         // an archive that fails stops neither reports nor recent tickets
	Keys          Promise = record.Keys       // a key that is removed opens nothing, and a sign-out holds at every process
	Strangers     Promise = record.Strangers  // a process without a current cluster key learns nothing, and a node without its disk founds nothing
	OffDisk       Promise = record.OffDisk    // an erased name leaves the disks, and no name is in a log or the archive
	Inherited     Promise = record.Inherited  // a restored cluster changes nothing of the old one's archive until hand-over, and erases in it afterwards
	Relays        Promise = record.Relays     // a relay's timeline shows just the fault that verdicts blame on it
	Balanced      Promise = record.Balanced   // a busy node is relieved
	Exports       Promise = record.Exports    // exports of a keynote side by side are whole or refused
	Links         Promise = record.Links      // a customer's link and a reply name no other viewer, and the link ends when it says
	Timely        Promise = record.Timely     // a gateway's death delays no other room, and every verdict is final within the promised time
	Contained     Promise = record.Contained  // a shard that is down takes away only the finals on its own rooms and relays
	Agreed        Promise = record.Agreed     // a vouch that takes one shard back loses only what that shard had, counts nothing twice and undoes no erasure
)

var promises = []Promise{
	Durable, Once, Whole, FinalStands, SameAsOffline, UpToDate, Timelines, OtherRooms, Incidents, Webhook, Outvoted, Clients, Understood, Erased, Expires, Restores,
	Monotonic, NotEarly, RightTime, ClearRefusal, Recovers, Prompt, Held, Seamless, Overload, Archive,
	Keys, Strangers, OffDisk, Inherited, Relays, Balanced, Exports, Links, Timely, Contained, Agreed,
}

// All in ms.
const (
	// A verdict reads the reports that end within these margins of its span.
	readsBefore, readsAfter = 120_000, 30_000
	// placeSlack covers the error of a report's corrected time, and clockSlack that of a clock which is in step.
	placeSlack = 250
	clockSlack = 1000
	// ticketLimit is the promised time for a ticket.
	ticketLimit = 2000
)

// Options say how to check.
type Options struct {
	// Binary is the freezeframe whose diagnose is the oracle, and Dir is for its input files.
	Binary, Dir string
	// OldBinary is the oracle for the verdicts of an earlier release, in a run that began with it.
	OldBinary string
	// PanelFrom, if set, is the audience above which the Binary was built to use a panel.
	PanelFrom int
	// Timed makes Prompt, Seamless, Overload and Archive promises. Otherwise the first two are only figures.
	// It also expects every incident to have been judged again within record.RejudgedWithin, and a verdict to name its incident within a few tries.
	Timed bool
}

// Result is what the checker found.
type Result struct {
	// Checked counts the times that each promise was put to the test, and Broken describes those at which it failed.
	Checked map[Promise]int
	Broken  map[Promise][]string
	// Counts says what the run held.
	Counts map[string]int
	// Away holds the tickets that were asked of the other processes while one was away, by fault.
	Away map[string]*Latencies
}

type checker struct {
	*history
	*Result
	Options
	// oracles are for the gaps of earlier releases.
	oracles map[int]func() (string, error)
	// oracleErr is why that oracle has failed.
	oracleErr error
}

// File checks the record at a path.
func File(path string, options Options) (*Result, error) {
	events, err := record.Read(path)
	if err != nil {
		return nil, err
	}
	return Events(events, options)
}

// Events checks a record.
func Events(events []*record.Event, options Options) (*Result, error) {
	h, err := index(events)
	if err != nil {
		return nil, err
	}
	h.panelFrom = options.PanelFrom
	c := &checker{history: h, Result: &Result{map[Promise]int{}, map[Promise][]string{}, map[string]int{}, map[string]*Latencies{}}, Options: options}
	c.oracles = earlierOracles(c.Dir)
	c.calls()
	c.everyKindIsAnswered()
	c.availability()
	c.library()
	c.archive()
	c.overload()
	for _, id := range slices.Sorted(maps.Keys(h.rooms)) {
		r := h.rooms[id]
		c.acks(r)
		c.exports(r)
		c.recalls(r)
		c.stays(r)
		c.coverage(r)
		c.heldTickets(r)
		c.census(r)
		c.order(r)
		c.watermarks(r)
		c.lateReports(r)
		c.otherRooms(r)
		c.relayWatermarks(r)
		err = errors.Join(err, c.evidence(r))
	}
	err = errors.Join(err, c.libraryTickets(), c.digests(), c.incidents(), c.replays())
	return c.Result, errors.Join(err, c.oracleErr)
}

// hold notes one test of a promise, at the call e.
func (c *checker) hold(p Promise, kept bool, e *record.Event, format string, args ...any) {
	if e.Restored {
		p = Restores
	}
	c.Checked[p]++
	if !kept {
		where := fmt.Sprintf("%s %s %s at %s, %d..%d", stamp(e.End), e.Kind, e.Room, e.Node, e.Start, e.End)
		c.Broken[p] = append(c.Broken[p], fmt.Sprintf("%s, after %s: %s", where, c.faultBefore(e.End), fmt.Sprintf(format, args...)))
	}
}

func stamp(at int64) string { return time.UnixMilli(at).UTC().Format("15:04:05.000") }

// particulars are the times, ids and digests in a breach.
var particulars = regexp.MustCompile(`[0-9a-f]*[0-9][0-9a-f]*`)

// Print writes the counts, and the first few different breaches of each promise.
func (r *Result) Print(w io.Writer) {
	const shown = 10
	for _, name := range slices.Sorted(maps.Keys(r.Counts)) {
		fmt.Fprintf(w, "%9d %s\n", r.Counts[name], name)
	}
	for _, name := range slices.Sorted(maps.Keys(r.Away)) {
		fmt.Fprintf(w, "tickets during %-16s %s\n", name, r.Away[name])
	}
	for _, p := range promises {
		broken := r.Broken[p]
		fmt.Fprintf(w, "%-16s %9d checks, %d broken\n", p, r.Checked[p], len(broken))
		// One breach often comes hundreds of times, and would hide another.
		var forms []string
		for _, breach := range broken {
			if form := particulars.ReplaceAllString(breach, ""); len(forms) < shown && !slices.Contains(forms, form) {
				forms = append(forms, form)
				fmt.Fprintf(w, "    %s\n", breach)
			}
		}
	}
}
