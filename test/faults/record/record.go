// Package record is the file that lies between a fault run and its checker: all
// that clients sent and got back, one JSON event a line. Times are Unix ms on the recorder's clock.
package record

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"hash/fnv"
	"io"
	"os"
	"sync"
	"time"

	"example.com/freezeframe/report"
)

// Version is that of the file's format.
const Version = 3

// RejudgedWithin is the time that the cluster has to judge incidents again after late reports or an erasure.
const RejudgedWithin = 45 * time.Second

// Kind says what an event is.
type Kind string

// Calls, one event for each attempt at one process.
const (
	Register         Kind = "register"          // Sessions
	Post             Kind = "post"              // Session, Seqs, Ack
	Stream           Kind = "stream"            // the same over a WebSocket, whose Ack has no counts
	Ticket           Kind = "ticket"            // Question, Verdict, View, All. With Text, that was asked, and Question is what it means. With Incidents, it should name that one
	Timeline         Kind = "timeline"          // Question, Step, View, Verdict.Watermark
	Moment           Kind = "moment"            // the same for the one second of Question
	Person           Kind = "person"            // the same for Question.Participant
	Episodes         Kind = "episodes"          // Question, View, Verdict.Watermark
	Names            Kind = "names"             // View
	Witnesses        Kind = "witnesses"         // Question, and a View of witnesses.csv
	Stays            Kind = "stays"             // Question.Participant, and those of their Sessions in all rooms that are in Room
	Evidence         Kind = "evidence"          // Text is the room's export with evidence=relays
	LibraryExport    Kind = "library-export"    // an Export of a room whose sessions use a client library
	LibraryRecording Kind = "library-recording" // Text is such a room's export, once all is saved
	LibraryTicket    Kind = "library-ticket"    // a Ticket that follows it
	Flood            Kind = "flood"             // Session: a batch whose reports are not recorded. They cover the span of Question, and a viewer's are healthy on the relay in Text
	FloodCount       Kind = "flood-count"       // a Ticket on all of those, of which Ack.Saved were acknowledged and no others sent
	Erase            Kind = "erase"             // the name of Question.Participant, or else the room
	Glimpse          Kind = "glimpse"           // Text names a route, and Named says that its answer held the name of Question.Participant
	Link             Kind = "link"              // a customer's link, made at Question.From to expire at Question.To. Named says that it gave away another person or an id
	Mistake          Kind = "mistake"           // a request that must be refused with the code in Text
	Issue            Kind = "issue"             // Text is the id of the verdict that was kept, and Hash sums up its bytes
	Recall           Kind = "recall"            // the same, as it was given later
	Backup           Kind = "backup"            // Text is the path of its file
	Export           Kind = "export"            // Sessions, Lines
	Incidents        Kind = "incidents"         // Incidents, of which those that start before Question.To must be there. All says that there was a webhook
	Setting          Kind = "setting"           // a change of the lane size
	Time             Kind = "time"              // Ack.Server
)

// Events that are no call.
const (
	Begin   Kind = "begin"   // Run
	Made    Kind = "made"    // Session, Report. End is the true end of its interval
	Hook    Kind = "hook"    // a post to the webhook that was taken: Session is its id, Text its type, and Incidents has its one
	Script  Kind = "script"  // Text names a room's client library, and Lines are what it is given to report
	Library Kind = "library" // Session, Ack.Saved, Error: what that library had counted by End
	Fault   Kind = "fault"   // Fault, from Start until the cluster was whole again
	Step    Kind = "step"    // Fault: one restart of a rolling restart
	Stuck   Kind = "stuck"   // Error: what did not happen although all faults had ended
	Crash   Kind = "crash"   // Node ended by itself
	Look    Kind = "look"    // Text says what an operator looked at for a Promise, and Error what was wrong with it
	Quiet   Kind = "quiet"   // Count is how often a node stood for election from Start to End, with no fault
	Drained Kind = "drained" // all is acknowledged, and what follows is the closing audit
)

// Event is one line. The kinds say which fields they use.
type Event struct {
	Kind  Kind  `json:"kind"`
	Start int64 `json:"start,omitzero"`
	End   int64 `json:"end,omitzero"`
	// Unread is when the call before on a Stream's connection began. What the call reads may have been sent at any time since.
	Unread int64  `json:"unread,omitzero"`
	Node   string `json:"node,omitzero"`
	Room   string `json:"room,omitzero"`
	// Life counts the rooms that had this id before, and were erased.
	Life int `json:"life,omitzero"`
	// Fleet is the relay that the room shares with others, if any.
	Fleet string `json:"fleet,omitzero"`
	// Restored says that the call went to a cluster founded from a backup. Start and End are then the backup's.
	Restored bool `json:"restored,omitzero"`

	// Status is 0 if no whole answer came, and Error then says why. Otherwise Error is the body of a refusal.
	Status     int    `json:"status,omitzero"`
	Error      string `json:"error,omitzero"`
	RetryAfter string `json:"retry_after,omitzero"`

	Session   string           `json:"session,omitzero"`
	Sessions  []report.Session `json:"sessions,omitzero"`
	Report    json.RawMessage  `json:"report,omitzero"`
	Seqs      []int64          `json:"seqs,omitzero"`
	Ack       Ack              `json:"ack,omitzero"`
	Question  Question         `json:"question,omitzero"`
	Verdict   Verdict          `json:"verdict,omitzero"`
	Lines     []Line           `json:"lines,omitzero"`
	Incidents []Incident       `json:"incidents,omitzero"`
	Fault     Trouble          `json:"fault,omitzero"`
	Run       Run              `json:"run,omitzero"`
	Text      string           `json:"text,omitzero"`
	Step      int64            `json:"step,omitzero"`
	View      View             `json:"view,omitzero"`
	Hash      uint32           `json:"hash,omitzero"`
	// All says that a Ticket asked for all its witnesses.
	All bool `json:"all,omitzero"`
	// Wait is the ms for which a Ticket asked to be held, and Since the digest that it gave.
	Wait  int64  `json:"wait,omitzero"`
	Since string `json:"since,omitzero"`
	// Culprit is the true one, in a Ticket that was asked when all reports were in.
	Culprit string `json:"culprit,omitzero"`
	// Awaits says that a Ticket reads other rooms, all of which were registered before any of them reported.
	Awaits bool `json:"awaits,omitzero"`
	// Hurried says that only a timed check expects a Ticket to name its incident, as it is asked again.
	Hurried bool `json:"hurried,omitzero"`
	// Thin says that a Backup leaves out what the archive holds.
	Thin bool `json:"thin,omitzero"`
	// Odd says that a delivery is of reports that no real client would send.
	Odd bool `json:"odd,omitzero"`
	// Named is for a Glimpse or a Link.
	Named bool `json:"named,omitzero"`
	// Promise is for a Look, and Count for a Quiet.
	Promise string `json:"promise,omitzero"`
	Count   int    `json:"count,omitzero"`
	// Unowed says of a Made report that nothing has to wait for it: its seq was dropped, or its session had left.
	Unowed bool `json:"unowed,omitzero"`
}

// OK reports whether a call succeeded.
func (e *Event) OK() bool { return e.Status == 200 }

// Delivers reports whether a call sent reports.
func (e *Event) Delivers() bool { return e.Kind == Post || e.Kind == Stream || e.Kind == Flood }

// Run is what the checker must know of the set-up.
type Run struct {
	Version  int    `json:"version"`
	Seed     uint64 `json:"seed"`
	Lateness int64  `json:"lateness"`
	// Retention is 0 if nothing in the run is old enough to expire.
	Retention int64 `json:"retention,omitzero"`
	// KeepLocal is for how long sealed history stays on the nodes, if there is an archive.
	KeepLocal int64 `json:"keep_local,omitzero"`
}

// Trouble is a fault that the harness caused.
type Trouble struct {
	Name string `json:"name"`
	// Alone is the URL of the one process that was dead, paused or cut off from Start to Until, if the rest were well.
	Alone string `json:"alone,omitzero"`
	Until int64  `json:"until,omitzero"`
	// Graceful says that Alone was restarted in good order.
	Graceful bool `json:"graceful,omitzero"`
	// Archive says that from Start to Until the archive failed, and nothing else did.
	Archive bool `json:"archive,omitzero"`
	// Overload says that from Start to Until the cluster had more to do than it could.
	Overload bool `json:"overload,omitzero"`
	// Slowed says that from Start to Until some disks were slow.
	Slowed bool `json:"slowed,omitzero"`
	// EdgeCut says that Alone is an edge which could reach no node, and that some of its clients had no other process.
	EdgeCut bool `json:"edge_cut,omitzero"`
	// Incidents says of an upgrade that the old release judged incidents too.
	Incidents bool `json:"incidents,omitzero"`
	// Shards is how many it had then.
	Shards int `json:"shards,omitzero"`
	// ClockShift is by how many ms all the cluster's clocks were ahead.
	ClockShift int64 `json:"clock_shift,omitzero"`
	// Restarted holds the URLs of the processes that ended during a Fault and were started again.
	Restarted []string `json:"restarted,omitzero"`
}

// Nobody stands for Alone in a fault that leaves every process well.
const Nobody = "nobody"

// LostShard tells which shards have no majority.
type LostShard struct {
	// Numbers are those shards', and OwnsRelay reports whether one of them keeps a relay's votes.
	Numbers   []int
	OwnsRelay func(relay string) bool
}

// Ack is the answer to reports, or to a request for the time.
type Ack struct {
	Saved     int   `json:"saved,omitzero"`
	Duplicate int   `json:"duplicate,omitzero"`
	Server    int64 `json:"server,omitzero"`
}

// Question is an exact ticket, as a line of a ticket file.
type Question struct {
	Room        string `json:"room"`
	Participant string `json:"participant"`
	From        int64  `json:"from"`
	To          int64  `json:"to"`
}

// Verdict is the fields of a verdict that the promises speak of.
type Verdict struct {
	Side         string `json:"side"`
	Culprit      string `json:"culprit,omitzero"`
	Rule         string `json:"rule,omitzero"`
	Status       string `json:"status"`
	RulesVersion int    `json:"rules_version"`
	Watermark    int64  `json:"watermark"`
	Digest       string `json:"digest"`
	Late         int    `json:"late,omitzero"`
	Panel        int    `json:"panel,omitzero"`
	Start        int64  `json:"start,omitzero"`
	End          int64  `json:"end,omitzero"`
	Incident     string `json:"incident,omitzero"`
	Earlier      struct {
		Digest string `json:"digest"`
	} `json:"earlier,omitzero"`
	Coverage struct {
		Reports         int `json:"reports"`
		Expected        int `json:"expected"`
		MissingSessions int `json:"missing_sessions"`
	} `json:"coverage"`
	Everybody struct {
		Affected int    `json:"affected"`
		Compared int    `json:"compared"`
		Status   string `json:"status"`
	} `json:"everybody,omitzero"`
	Reading Question `json:"reading,omitzero"`
	Waiting struct {
		Relays []string `json:"relays,omitzero"`
	} `json:"waiting,omitzero"`
	// Gap says that the sentence owns up to other rooms that were out of reach.
	Gap bool `json:"gap,omitzero"`
	// Changed says that the sentence owns up to a final with another digest, which nothing late or erased explains.
	Changed bool `json:"changed,omitzero"`
	// Strangers are the ids of the listed witnesses that are no sessions of the room.
	Strangers []string `json:"strangers,omitzero"`
}

// Incident is the fields that the API promises for one.
type Incident struct {
	ID       string `json:"id"`
	Side     string `json:"side"`
	Culprit  string `json:"culprit"`
	Room     string `json:"room,omitzero"`
	Start    int64  `json:"start"`
	End      int64  `json:"end,omitzero"`
	Rooms    int    `json:"rooms"`
	Affected int    `json:"affected"`
	Status   string `json:"status"`
}

// Line stands for a line of an export. A session's has the Seq NoSeq.
type Line struct {
	Session string `json:"s"`
	Seq     int64  `json:"n"`
	Hash    uint32 `json:"h,omitzero"`
	Late    bool   `json:"late,omitzero"`
	// Mark is the rtt_ms of a report in a LibraryExport, and Last its last.
	Mark int64 `json:"mark,omitzero"`
	Last bool  `json:"last,omitzero"`
}

// NoSeq marks a session's line.
const NoSeq = -1

// Hash sums up a report's fields and values, whatever their order and spelling, less those that a recording adds.
func Hash(text []byte) (uint32, error) {
	var fields map[string]any
	if err := json.Unmarshal(text, &fields); err != nil {
		return 0, err
	}
	for _, added := range []string{"type", "room", "session", "late", "export"} {
		delete(fields, added)
	}
	// An export may also say where neighbours placed a report that has no time exchange.
	if fields["clock"] == nil {
		delete(fields, "placed_end")
		delete(fields, "placed_err")
	}
	return hashOf(fields)
}

// HashCounts sums up the fields of a report that every client library passes on as they were measured.
func HashCounts(text []byte) (uint32, error) {
	var counts struct {
		Relay          string
		Sent, Received []struct {
			Track, From, Kind, Limited     string
			Packets, Lost, Frames, Freezes *int
			FramesDecoded                  *int `json:"frames_decoded"`
			FreezeMs                       *int `json:"freeze_ms"`
			ConcealedMs                    *int `json:"concealed_ms"`
		}
	}
	if err := json.Unmarshal(text, &counts); err != nil {
		return 0, err
	}
	return hashOf(counts)
}

func hashOf(value any) (uint32, error) {
	sum := fnv.New32a()
	err := json.NewEncoder(sum).Encode(value)
	return sum.Sum32(), err
}

// Now reads the recorder's clock.
func Now() int64 { return time.Now().UnixMilli() }

// Writer appends events to a file. It is safe for concurrent use.
type Writer struct {
	mu     sync.Mutex
	file   *os.File
	buffer *bufio.Writer
	err    error
}

// Create starts a record.
func Create(path string, seed uint64, lateness, retention, keepLocal time.Duration) (*Writer, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	w := &Writer{file: file, buffer: bufio.NewWriter(file)}
	w.Add(&Event{Kind: Begin, Start: Now(), Run: Run{Version, seed, lateness.Milliseconds(), retention.Milliseconds(), keepLocal.Milliseconds()}})
	return w, nil
}

// Add appends an event. Close reports any failure.
func (w *Writer) Add(e *Event) {
	line, err := json.Marshal(e)
	w.mu.Lock()
	defer w.mu.Unlock()
	_, _ = w.buffer.Write(append(line, '\n')) // Flush returns the first error
	w.err = errors.Join(w.err, err)
}

// Look records what was wrong, if anything, with something that no client's call shows.
func (w *Writer) Look(promise, what string, wrong error) {
	e := &Event{Kind: Look, End: Now(), Promise: promise, Text: what}
	if wrong != nil {
		e.Error = wrong.Error()
	}
	w.Add(e)
}

// The promises that a Look can be for. The checker describes them.
const (
	Keys      = "keys"
	Strangers = "strangers"
	OffDisk   = "off-disk"
	Inherited = "inherited"
	Restores  = "restores"
	Recovers  = "recovers"
	Expires   = "expires"
	Relays    = "relays"
	Balanced  = "balanced"
	Exports   = "exports"
	Links     = "links"
	Timely    = "timely"
	Contained = "contained"
	Agreed    = "agreed"
)

// Close finishes the file.
func (w *Writer) Close() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	return errors.Join(w.err, w.buffer.Flush(), w.file.Close())
}

// Read returns a record's events, the first of which is its Begin.
func Read(path string) (events []*Event, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	for decoder := json.NewDecoder(file); ; {
		e := new(Event)
		if err := decoder.Decode(e); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, fmt.Errorf("%s:%d: %w", path, len(events)+1, err)
		}
		events = append(events, e)
	}
	if len(events) == 0 || events[0].Run.Version != Version {
		return nil, fmt.Errorf("%s is not a record of version %d", path, Version)
	}
	return events, nil
}
