package check

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"example.com/freezeframe/report"
	"example.com/freezeframe/test/faults/record"
)

// digests holds verdicts against diagnose, which is given the clients' own copies of the reports.
// A final verdict must be the one on all that was on time. Any verdict that was asked
// once all that it reads had been acknowledged must be the one on everything.
func (c *checker) digests() error {
	onTime, err := c.diagnose("on-time", false)
	if err != nil {
		return err
	}
	all, err := c.diagnose("all", true)
	if err != nil {
		return err
	}
	for _, r := range c.rooms {
		for _, e := range r.tickets {
			q, v := e.Question, e.Verdict
			if !r.audited || e.Restored {
				continue
			}
			if v.Status == "final" {
				c.hold(SameAsOffline, v.Digest == onTime[q], e, "%+v is final with the digest %s, and diagnose gives %q on what was on time", q, v.Digest, onTime[q])
			}
			complete, mustBeLate, mayBeLate := r.reading(e)
			if complete {
				c.hold(SameAsOffline, v.Digest == all[q], e, "%+v has the digest %s, and diagnose gives %q", q, v.Digest, all[q])
			}
			c.hold(FinalStands, v.Status != "final" || !mustBeLate, e, "%+v is final though it reads something late", q)
			c.hold(FinalStands, v.Status != "revised" || mayBeLate && v.Late > 0, e, "%+v is revised, with late = %d, though it reads nothing late", q, v.Late)
		}
	}
	return nil
}

// reading says whether all that a ticket's verdict reads was acknowledged before it, and whether any of that was late.
func (r *room) reading(e *record.Event) (complete, mustBeLate, mayBeLate bool) {
	complete = true
	until := e.Question.To + readsAfter
	see := func(d delivery, at int64, late bool) {
		if at < until+placeSlack {
			complete = complete && d.mustShow(e)
			mustBeLate = mustBeLate || late && d.mustShow(e) && at < until-placeSlack
			mayBeLate = mayBeLate || late && d.mayShow(e)
		}
	}
	for _, s := range r.sessions {
		see(s.delivery, s.joined, s.late)
		for _, m := range s.reports {
			see(m.delivery, m.end, m.late)
		}
	}
	return complete, mustBeLate, mayBeLate
}

// diagnose returns the digest for each question that was answered.
func (c *checker) diagnose(name string, withLate bool) (map[record.Question]string, error) {
	var recording, tickets bytes.Buffer
	var questions []record.Question
	digests := map[record.Question]string{}
	var err error
	for _, r := range c.rooms {
		if !r.audited {
			continue
		}
		err = errors.Join(err, r.write(&recording, withLate))
		for _, e := range r.tickets {
			if _, listed := digests[e.Question]; !listed {
				digests[e.Question], questions = "", append(questions, e.Question)
				err = errors.Join(err, json.NewEncoder(&tickets).Encode(e.Question))
			}
		}
	}
	recordingPath, ticketsPath := filepath.Join(c.Dir, name+".jsonl"), filepath.Join(c.Dir, "tickets.jsonl")
	if err = errors.Join(err, os.WriteFile(recordingPath, recording.Bytes(), 0o600), os.WriteFile(ticketsPath, tickets.Bytes(), 0o600)); err != nil || len(questions) == 0 {
		return nil, err
	}
	var complaint bytes.Buffer
	command := exec.Command(c.Binary, "diagnose", recordingPath, "--tickets", ticketsPath)
	command.Stderr = &complaint
	out, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("diagnose: %w: %s", err, &complaint)
	}
	answers := json.NewDecoder(bytes.NewReader(out))
	for _, q := range questions {
		var v record.Verdict
		if err := answers.Decode(&v); err != nil {
			return nil, fmt.Errorf("diagnose: %w", err)
		}
		digests[q] = v.Digest
	}
	return digests, nil
}

func (r *room) write(recording *bytes.Buffer, withLate bool) error {
	for _, s := range r.sessions {
		if s.late && !withLate {
			continue
		}
		line := struct {
			Type string `json:"type"`
			Room string `json:"room"`
			report.Session
		}{"session", r.id, s.Session}
		line.JoinedAt = s.joined
		if err := json.NewEncoder(recording).Encode(line); err != nil {
			return err
		}
		for _, m := range s.reports {
			if withLate || !m.late {
				fmt.Fprintf(recording, `{"type":"report","room":%q,"session":%q,%s`+"\n", r.id, s.ID, m.text[1:])
			}
		}
	}
	return nil
}
