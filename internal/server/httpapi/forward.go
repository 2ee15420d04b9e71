package httpapi

import (
	"context"
	"net/http"

	"example.com/freezeframe/internal/cluster/fanout"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lib/cborenc"
	"example.com/freezeframe/internal/query/ticketparse"
)

// Judges are the nodes that hear some tickets in this gateway's place. See fanout.Router.Forward.
type Judges interface {
	JudgeFor(room string) string
	Forward(ctx context.Context, judge string, ticket []byte, here fanout.Hearing) ([]byte, error)
}

// ruling is a judge's answer in the form in which it is sent, and what its gateway audits and counts of it.
type ruling struct {
	JSON    []byte
	Reading *verdict.Reading
	Side    verdict.Side
	Status  verdict.Status
	// OthersAge is as in a verdict.Waiting.
	OthersAge int64 `cbor:",omitempty"`
}

func (s *Server) answerTicket(w http.ResponseWriter, c *call, t *ticket) error {
	waits, err := c.waiting()
	if err != nil {
		return err
	}
	send := func(r *ruling) error {
		countVerdict(r.Side, r.Status)
		return compressed(w, c, func(w http.ResponseWriter) error {
			writeEncoded(w, http.StatusOK, r.JSON)
			return nil
		})
	}
	return s.ticketRefusals.pace(c.Context(), func() error {
		if waits.atMost == 0 || s.isStopping() {
			return s.ruleAnywhere(c.Context(), t, c.about, send)
		}
		r, err := s.holdTicket(c, t, waits)
		if err != nil {
			return err
		}
		return send(r)
	})
}

// ruleAnywhere is rule, for a ticket that a judge may hear in this gateway's place.
func (s *Server) ruleAnywhere(ctx context.Context, t *ticket, about func(*verdict.Reading), use func(*ruling) error) error {
	judge := ""
	if s.Judges != nil && !t.Options.AllWitnesses { // a million witnesses are too many to pass on
		judge = s.Judges.JudgeFor(t.Room)
	}
	if judge == "" {
		return s.rule(ctx, t, about, use)
	}
	return s.gates.tickets.wait(t.Room, func() error {
		ctx, cancel := context.WithTimeout(ctx, s.patience(t))
		defer cancel()
		here := func(ctx context.Context) ([]byte, error) { return s.encodedRuling(ctx, t) }
		encoded, err := s.Judges.Forward(ctx, judge, cborenc.Marshal(t), here)
		if err != nil {
			return err
		}
		var r ruling
		if err := cborenc.Unmarshal(encoded, &r); err != nil {
			return err
		}
		about(r.Reading)
		return use(&r)
	})
}

// HearForwarded judges a ticket for another gateway, which has checked the caller and keeps the audit log.
func (s *Server) HearForwarded(ctx context.Context, encoded []byte) (_ []byte, err error) {
	var t ticket
	if err := cborenc.Unmarshal(encoded, &t); err != nil {
		return nil, err
	}
	if t.Text != "" {
		t.parsed, err = ticketparse.Parse(t.Text)
		if err != nil {
			return nil, err
		}
	}
	ctx, repay := s.memory.Lend(ctx)
	defer repay()
	return s.encodedRuling(ctx, &t)
}

func (s *Server) encodedRuling(ctx context.Context, t *ticket) (encoded []byte, err error) {
	err = s.rule(ctx, t, func(*verdict.Reading) {}, func(r *ruling) error {
		encoded = cborenc.Marshal(r)
		return nil
	})
	return encoded, err
}

// rule hears a ticket in this process. The ruling is valid only while it is used.
func (s *Server) rule(ctx context.Context, t *ticket, about func(*verdict.Reading), use func(*ruling) error) error {
	return s.judge(fanout.WithSources(ctx), t, about, func(_ context.Context, a answer) error {
		return withJSON(a, func(encoded []byte) error {
			r := &ruling{JSON: encoded, Reading: a.Reading, Side: a.Side, Status: a.Status}
			if a.Waiting != nil {
				r.OthersAge = a.Waiting.OthersAge
			}
			return use(r)
		})
	})
}
