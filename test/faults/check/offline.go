package check

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"example.com/freezeframe/internal/diagnosis/rules"
	"example.com/freezeframe/internal/storage/recording"
	"example.com/freezeframe/report"
	"example.com/freezeframe/test/faults/record"
)

// digests holds verdicts against diagnose, which is given the clients' own copies of the reports.
// A final verdict must be the one on all that was on time. Any verdict that was asked
// once all that it reads had been acknowledged must be the one on everything.
func (c *checker) digests() error {
	if err := c.writeRecordings(); err != nil {
		return err
	}
	byBinary := map[string][]*record.Event{}
	var overturning []*record.Event
	for _, r := range c.rooms {
		for _, e := range r.tickets {
			if r.audited && !e.Restored {
				byBinary[c.binaryOf(e)] = append(byBinary[c.binaryOf(e)], e)
				if c.OldBinary != "" && e.Verdict.Earlier.Digest != "" && e.Question.To+readsAfter < c.upgraded+clockSlack {
					overturning = append(overturning, e)
				}
			}
		}
	}
	// A verdict may show a final that the release before the upgrade gave, by its own rules.
	var beforeUpgrade map[record.Question]string
	if len(overturning) > 0 {
		var err error
		beforeUpgrade, err = c.diagnose(c.OldBinary, filepath.Join(c.Dir, onTimeFile), overturning)
		if err != nil {
			return err
		}
	}
	for binary, tickets := range byBinary {
		onTime, err := c.diagnose(binary, filepath.Join(c.Dir, onTimeFile), tickets)
		if err != nil {
			return err
		}
		file := allFile
		if binary == c.OldBinary {
			file = auditedFile
		}
		all, err := c.diagnose(binary, filepath.Join(c.Dir, file), tickets)
		if err != nil {
			return err
		}
		for _, e := range tickets {
			c.digest(e, onTime[e.Question], all[e.Question], beforeUpgrade[e.Question])
		}
	}
	return nil
}

// The recordings that the checker makes of the clients' copies. The last adds the votes of the rooms that are not audited,
// which only controls read. An earlier release has no controls, and may not know such lines.
const onTimeFile, auditedFile, allFile = "on-time.jsonl", "audited.jsonl", "all.jsonl"

func (c *checker) writeRecordings() (err error) {
	var onTime, all bytes.Buffer
	save := func(name string, text *bytes.Buffer) {
		err = errors.Join(err, os.WriteFile(filepath.Join(c.Dir, name), text.Bytes(), 0o600))
	}
	for _, r := range c.rooms {
		err = errors.Join(err, r.write(&onTime, false), r.write(&all, true))
	}
	save(onTimeFile, &onTime)
	if c.OldBinary != "" {
		save(auditedFile, &all)
	}
	err = errors.Join(err, c.poll.writeUnaudited(recording.NewWriter(&all)))
	save(allFile, &all)
	return err
}

// binaryOf returns the release whose rules gave a verdict.
func (c *checker) binaryOf(e *record.Event) string {
	if c.OldBinary != "" && e.Verdict.RulesVersion < rules.Version {
		return c.OldBinary
	}
	return c.Binary
}

func (c *checker) digest(e *record.Event, onTime, all, beforeUpgrade string) {
	r, q, v := c.rooms[roomKey(e)], e.Question, e.Verdict
	complete, mustBeLate, mayBeLate := r.reading(e)
	othersComplete, othersMayBeLate, mayBeErased := c.othersReading(r, e)
	// Which of other rooms' reports were behind the relay's watermark is not known, and the replay stands in.
	if v.Status == "final" && r.fleet == "" {
		c.hold(SameAsOffline, v.Digest == onTime, e, "%+v is final with the digest %s, and diagnose gives %q on what was on time", q, v.Digest, onTime)
	}
	c.hold(Whole, !v.Gap || v.Status == "provisional", e, "%+v is %s, though other rooms were out of reach", q, v.Status)
	if complete && v.Gap && r.fleet == "" && (c.binaryOf(e) == c.Binary || c.oracles[v.RulesVersion] != nil) {
		c.Counts["verdicts held against the rules with other rooms out of reach"]++
		c.hold(SameAsOffline, v.Digest == all || c.gapExplainsUnderItsRules(r, e), e, "%+v has the digest %s, which the rules give neither with other rooms nor without", q, v.Digest)
	} else if complete && (r.fleet == "" || othersComplete && v.Status != "provisional") {
		c.hold(SameAsOffline, v.Digest == all || r.fleet != "" && c.controlExplains(r, e), e, "%+v has the digest %s, and diagnose gives %q", q, v.Digest, all)
	}
	c.hold(FinalStands, v.Status != "final" || !mustBeLate, e, "%+v is final though it reads something late", q)
	hasCause := (mayBeLate || othersMayBeLate) && v.Late > 0 || mayBeErased
	c.hold(FinalStands, v.Status != "revised" || hasCause || r.fleet != "" && c.controlMayRevise(r, e), e,
		"%+v is revised, with late = %d, though it reads nothing late", q, v.Late)
	if v.Status != "revised" || r.fleet != "" {
		return
	}
	least, most := r.lateIn(e)
	c.hold(FinalStands, least <= v.Late && v.Late <= most, e, "%+v has late = %d, and must have from %d to %d", q, v.Late, least, most)
	if v.Earlier.Digest != "" {
		c.hold(FinalStands, v.Earlier.Digest == onTime || v.Earlier.Digest == beforeUpgrade, e,
			"%+v overturns %s, and diagnose gives %q on what was on time", q, v.Earlier.Digest, onTime)
		c.Counts["revised verdicts that show the final one"]++
	}
}

// lateIn bounds the late reports and sessions that a ticket's verdict reads. A lane with many counts them by whole seconds.
func (r *room) lateIn(e *record.Event) (least, most int) {
	since, until := e.Question.From-readsBefore, e.Question.To+readsAfter
	see := func(d delivery, at int64, late bool) {
		if late && d.mustShow(e) && at >= since+placeSlack && at < until-placeSlack {
			least++
		}
		if late && d.mayShow(e) && at >= since-1000 && at < until+1000 {
			most++
		}
	}
	for _, s := range r.sessions {
		// A session that is registered late is missed from its joining on, so one that joined earlier may count too.
		see(s.delivery, s.joined, s.late)
		if s.late && s.mayShow(e) && s.joined < since-1000 {
			most++
		}
		before, loose := most, 0
		for _, m := range s.reports {
			see(m.delivery, m.end, m.late)
			if m.loose {
				loose++
			}
		}
		// A late neighbour may move a loose report, which then counts where it was and where it is.
		most += 2 * (most - before) * loose
	}
	return least, most
}

// reading says whether all that a ticket's verdict reads was acknowledged before it, and whether any of that was late.
func (r *room) reading(e *record.Event) (complete, mustBeLate, mayBeLate bool) {
	complete = true
	since, until := e.Question.From-readsBefore, e.Question.To+readsAfter
	see := func(d delivery, at int64, late bool) {
		if at < until+placeSlack {
			complete = complete && d.mustShow(e)
			mustBeLate = mustBeLate || late && d.mustShow(e) && at < until-placeSlack && at >= since+placeSlack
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

// diagnose returns a binary's digest, on a recording, for the question of each ticket.
func (c *checker) diagnose(binary, recordingPath string, asked []*record.Event) (_ map[record.Question]string, err error) {
	var tickets bytes.Buffer
	var questions []record.Question
	digests := map[record.Question]string{}
	for _, e := range asked {
		if _, listed := digests[e.Question]; !listed {
			digests[e.Question], questions = "", append(questions, e.Question)
			err = errors.Join(err, json.NewEncoder(&tickets).Encode(e.Question))
		}
	}
	ticketsPath := filepath.Join(c.Dir, "tickets.jsonl")
	err = errors.Join(err, os.WriteFile(ticketsPath, tickets.Bytes(), 0o600))
	if err != nil || len(questions) == 0 {
		return nil, err
	}
	var complaint bytes.Buffer
	command := exec.Command(binary, "diagnose", recordingPath, "--tickets", ticketsPath)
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

func (r *room) write(out *bytes.Buffer, withLate bool) error {
	for _, s := range r.sessions {
		if !r.audited || s.late && !withLate {
			continue
		}
		line := struct {
			Type string `json:"type"`
			Room string `json:"room"`
			report.Session
		}{"session", r.id, s.Session}
		line.JoinedAt = s.joined
		if err := json.NewEncoder(out).Encode(line); err != nil {
			return err
		}
		for _, m := range s.reports {
			if withLate || !m.late {
				fmt.Fprintf(out, `{"type":"report","room":%q,"session":%q,%s`+"\n", r.id, s.ID, m.text[1:])
			}
		}
	}
	return nil
}
