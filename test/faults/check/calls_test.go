package check

import (
	"testing"

	"example.com/freezeframe/test/faults/record"
)

// The archive is out of reach from 100 on, and a was restarted before that.
func TestOnlyAnUnreadGoodbyeIsNoFaultOfTheArchive(t *testing.T) {
	const goodbye = "unavailable: this server is shutting down"
	for name, c := range map[string]struct {
		call    record.Event
		excused bool
	}{
		"a goodbye that lay unread":        {record.Event{Node: "a", Unread: 5, Status: 503, Error: goodbye}, true},
		"another refusal on such a stream": {record.Event{Node: "a", Unread: 5, Status: 503, Error: "unavailable: the archive does not answer"}, false},
		"those words with another status":  {record.Event{Node: "a", Unread: 5, Status: 500, Error: goodbye}, false},
		"a stream used since the restart":  {record.Event{Node: "a", Unread: 25, Status: 503, Error: goodbye}, false},
		"a new connection":                 {record.Event{Node: "a", Status: 503, Error: goodbye}, false},
		"a process that was not restarted": {record.Event{Node: "b", Unread: 5, Status: 503, Error: goodbye}, false},
	} {
		c.call.Kind, c.call.Room, c.call.Start, c.call.End = record.Stream, "room", 150, 151
		h := &history{events: []*record.Event{&c.call}, rooms: map[string]*room{roomKey(&c.call): {sessions: map[string]*session{"s-0": {}}}}}
		h.faults = []*record.Event{
			{Kind: record.Fault, Start: 10, End: 20, Fault: record.Trouble{Restarted: []string{"a"}}},
			{Kind: record.Fault, Start: 100, End: 60_000, Fault: record.Trouble{Archive: true, Until: 60_000}},
		}
		result := &Result{Checked: map[Promise]int{}, Broken: map[Promise][]string{}}
		(&checker{history: h, Result: result, Options: Options{Timed: true}}).archive()
		if excused := len(result.Broken[Archive]) == 0; excused != c.excused {
			t.Errorf("%s: excused is %v", name, excused)
		}
	}
}

func TestOnlyItsOwnRestartExcusesAProcess(t *testing.T) {
	restart := func(node string, from, until int64) *record.Event {
		return &record.Event{Kind: record.Step, Start: from, Fault: record.Trouble{Alone: node, Graceful: true, Until: until}}
	}
	for name, c := range map[string]struct {
		call    record.Event
		excused bool
	}{
		"a goodbye that lay unread":            {record.Event{Node: "a", Unread: 90, Start: 210, End: 211}, true},
		"a stream that has worked since":       {record.Event{Node: "a", Unread: 205, Start: 250, End: 251}, false},
		"a request to the one that is back":    {record.Event{Node: "a", Start: 210, End: 211}, false},
		"a request that meets the next's stop": {record.Event{Node: "b", Start: 199, End: 202}, true},
		"a request before the next's stop":     {record.Event{Node: "b", Start: 150, End: 160}, false},
		"an idle stream to one killed earlier": {record.Event{Node: "c", Unread: 5, Start: 150, End: 151}, true},
		"a refusal on such a stream":           {record.Event{Node: "c", Unread: 5, Start: 150, End: 151, Status: 503}, false},
		"a stream used since that kill":        {record.Event{Node: "c", Unread: 25, Start: 150, End: 151}, false},
		"a new connection to that one":         {record.Event{Node: "c", Start: 150, End: 151}, false},
		"an idle stream to one not killed":     {record.Event{Node: "b", Unread: 5, Start: 150, End: 151}, false},
	} {
		h := &history{events: []*record.Event{&c.call}, absences: []*record.Event{restart("a", 100, 200), restart("b", 201, 300)}}
		h.faults = []*record.Event{{Kind: record.Fault, Start: 10, End: 20, Fault: record.Trouble{Restarted: []string{"c"}}}}
		result := &Result{Checked: map[Promise]int{}, Broken: map[Promise][]string{}, Away: map[string]*Latencies{}}
		(&checker{history: h, Result: result, Options: Options{Timed: true}}).availability()
		if excused := len(result.Broken[Seamless]) == 0; excused != c.excused {
			t.Errorf("%s: excused is %v", name, excused)
		}
	}
}
