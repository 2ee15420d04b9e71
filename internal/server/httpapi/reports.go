package httpapi

import (
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/ingest"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/fastjson"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/report"
)

type reportList []report.Report

func (l *reportList) UnmarshalJSONFrom(dec *jsontext.Decoder) (err error) {
	*l, err = decodeList(dec, "reports", maxReports, parseReport)
	return err
}

func parseReport(text []byte) (report.Report, error) {
	r, err := report.ParseJSON(text)
	if err != nil && r.Seq >= 0 {
		err = fmt.Errorf("seq %d: %w", r.Seq, err)
	}
	return r, err
}

type rangeList []report.SeqRange

func (l *rangeList) UnmarshalJSONFrom(dec *jsontext.Decoder) (err error) {
	*l, err = decodeList(dec, "dropped", maxDropped, func(text []byte) (seqs report.SeqRange, err error) {
		if report.Unmarshal(text, &seqs) != nil {
			return seqs, errors.New("must be [first, last]")
		}
		return seqs, seqs.Validate()
	})
	return err
}

type delivery struct {
	Reports reportList `json:"reports"`
	Dropped rangeList  `json:"dropped"`
}

// inSeconds reports whether t is today in Unix seconds, and no exchange could correct it. Such a report would expire as it was saved.
// The test is so narrow because a client's clock may start anywhere.
func inSeconds(r *report.Report, now time.Time) bool {
	const day = 24 * 60 * 60
	return max(r.T-now.Unix(), now.Unix()-r.T) < day && len(r.Clock) == 0
}

func parsePost(text []byte, post *ingest.Post, now time.Time) error {
	// Nearly every body is plain enough for the fast reader. The library reads the rest, and words the errors.
	if fastjson.Reports(text, func(r *report.Report) bool {
		return post.Len() < maxReports && !inSeconds(r, now) && post.Add(r) == nil
	}) {
		return nil
	}
	post.Reset()
	var d delivery
	err := report.Unmarshal(text, &d)
	if err == nil && d.Reports == nil && d.Dropped == nil {
		return errors.New("reports is required")
	}
	for i := 0; err == nil && i < len(d.Reports); i++ {
		if r := &d.Reports[i]; inSeconds(r, now) {
			err = apierr.New(apierr.Invalid, "reports[%d]: seq %d: %v", i, r.Seq, query.CheckUnit("t", r.T))
		} else {
			err = post.Add(r)
		}
	}
	for i := 0; err == nil && i < len(d.Dropped); i++ {
		err = post.Drop(d.Dropped[i])
	}
	return err
}

type ack struct {
	Saved     int `json:"saved"`
	Duplicate int `json:"duplicate"`
	// Server is absent while this process's clock is in doubt: a client would correct its reports by it.
	Server int64 `json:"server,omitzero"`
}

func laneKey(at command.Address) string {
	return strconv.FormatUint(uint64(at.Shard), 10) + " " + strconv.FormatUint(at.Lane, 10)
}

func (s *Server) saveReports(w http.ResponseWriter, c *call) error {
	return s.postRefusals.pace(c.Context(), func() error { return s.savePost(w, c) })
}

func (s *Server) savePost(w http.ResponseWriter, c *call) error {
	at, err := s.reporter(c)
	if err != nil {
		return err
	}
	share, err := s.senders.add(at, time.Now())
	if err != nil {
		return err
	}
	body := &meter{budget: &s.bodies, share: share, limit: maxBodyBytes}
	defer func() {
		body.release()
		s.senders.remove(at, time.Now(), body.charged)
	}()
	patient, post := s.Patient != nil && s.Patient(c.Context()), ingest.NewPost()
	defer post.Recycle()
	leave := func() {}
	// The turn comes after the upload, which a client can stall, and before the parsing, which is most of the cost.
	err = body.read(c.Request, func(text []byte) error {
		done, err := s.gates.posts.enter(c.Context(), laneKey(at))
		switch {
		case err != nil:
			return err
		case patient:
			defer done() // its wait for others is no sign of load
		default:
			leave = done
		}
		return parsePost(text, post, s.Now())
	})
	defer leave()
	if apierr.Is(err, apierr.Overloaded) {
		s.Reports.NoteOverload(at)
	}
	if err != nil {
		return err
	}
	var answer ack
	post.Patient = patient
	answer.Saved, answer.Duplicate, err = s.Reports.Save(c.Context(), at, post)
	if err != nil {
		return err
	}
	if s.Cluster.ClockTrusted() {
		answer.Server = s.Now().UnixMilli()
	}
	return writeJSON(w, answer)
}
