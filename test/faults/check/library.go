package check

import (
	"os"
	"path/filepath"

	"example.com/freezeframe/test/faults/record"
)

// library checks that a client library never gives up, and that each export has, once, all that it had counted as saved.
func (c *checker) library() {
	type session struct{ room, id string }
	counts := map[session][]*record.Event{}
	libraries, measured := map[string]string{}, map[session][]uint32{}
	for _, e := range c.events {
		if e.Kind == record.Script {
			libraries[e.Room] = e.Text
			for _, line := range e.Lines {
				measured[session{e.Room, line.Session}] = append(measured[session{e.Room, line.Session}], line.Hash)
			}
		}
		if e.Kind == record.Library {
			c.hold(Clients, e.Error == "", e, "%s, with the %s: %s", e.Session, libraries[e.Room], e.Error)
			counts[session{e.Room, e.Session}] = append(counts[session{e.Room, e.Session}], e)
		}
	}
	for _, e := range c.events {
		if e.Kind != record.LibraryExport || !e.OK() {
			continue
		}
		copies := map[identity]int{}
		for _, line := range e.Lines {
			copies[identity{line.Session, line.Seq}]++
			// The report with which a library ends a session is its own.
			if hashes := measured[session{e.Room, line.Session}]; line.Seq != record.NoSeq && (line.Mark != 0 || !line.Last) {
				c.hold(Clients, line.Mark == line.Seq+1 && line.Seq < int64(len(hashes)) && line.Hash == hashes[line.Seq], e,
					"%s seq %d, from the %s, is the app's report number %d or has other counts", line.Session, line.Seq, libraries[e.Room], line.Mark)
			}
		}
		for _, s := range e.Sessions {
			saved := 0
			for _, count := range counts[session{e.Room, s.ID}] {
				if count.End < e.Start {
					saved = count.Ack.Saved
				}
			}
			for seq := range int64(saved) {
				n := copies[identity{s.ID, seq}]
				c.hold(Clients, n == 1, e, "%s seq %d is there %d times, and the client had counted %d as saved", s.ID, seq, n, saved)
			}
		}
	}
	for id, told := range counts {
		c.Counts["reports saved through the "+libraries[id.room]] += told[len(told)-1].Ack.Saved
	}
}

// libraryTickets checks that a verdict on what a library sent is the one of diagnose, and blames the host.
// It may be inconclusive, as a library that had no answer from any server cannot say when it measured.
func (c *checker) libraryTickets() error {
	path, recordings := filepath.Join(c.Dir, "library.jsonl"), map[string]string{}
	for _, e := range c.events {
		if e.Kind == record.LibraryRecording {
			recordings[e.Room] = e.Text
		}
		if e.Kind != record.LibraryTicket || !e.OK() {
			continue
		}
		if err := os.WriteFile(path, []byte(recordings[e.Room]), 0o600); err != nil {
			return err
		}
		digests, err := c.diagnose(c.binaryOf(e), path, []*record.Event{e})
		if err != nil {
			return err
		}
		v := e.Verdict
		c.hold(SameAsOffline, v.Digest == digests[e.Question] || v.Gap, e, "%+v has the digest %s, and diagnose gives %q", e.Question, v.Digest, digests[e.Question])
		misled := c.clockShift(e.Question.From, e.Question.To) != 0 // its time exchanges are then as wrong as the servers' clocks were
		c.hold(Clients, e.Culprit == "" || misled || v.Side == "sender" && v.Culprit == e.Culprit || v.Side == "inconclusive", e, "%+v blames %s %q, and the fault was %s's", e.Question, v.Side, v.Culprit, e.Culprit)
		c.Counts["verdicts on a client library's room with side "+v.Side]++
	}
	return nil
}
