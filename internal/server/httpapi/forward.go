package httpapi

import (
	"context"
	"net/http"
	"slices"

	"github.com/go-json-experiment/json"

	"example.com/freezeframe/internal/cluster/fanout"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/cborenc"
	"example.com/freezeframe/internal/query/ticketparse"
)

// Judges are the nodes that hear some tickets in this gateway's place. See fanout.Router.Forward.
type Judges interface {
	JudgeFor(room string) string
	OldJudgeFor(room string) string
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
	return s.forward(ctx, judge, t, s.rule, about, use)
}

// ruler hears a ticket. The ruling is valid only while it is used.
type ruler func(ctx context.Context, t *ticket, about func(*verdict.Reading), use func(*ruling) error) error

// forward has a judge hear a ticket or, if that fails, another ruler.
func (s *Server) forward(ctx context.Context, judge string, t *ticket, orElse ruler, about func(*verdict.Reading), use func(*ruling) error) error {
	return s.gates.tickets.wait(t.Room, func() error {
		ctx, cancel := context.WithTimeout(ctx, s.patience(t))
		defer cancel()
		here := func(ctx context.Context) ([]byte, error) { return encodedRuling(ctx, t, orElse) }
		encoded, err := s.Judges.Forward(ctx, judge, cborenc.Marshal(t), here)
		if t.Options.AllWitnesses && apierr.Is(err, apierr.TooLarge) { // for one call between nodes
			encoded, err = here(ctx)
		}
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
	return encodedRuling(ctx, &t, s.rule)
}

func encodedRuling(ctx context.Context, t *ticket, rule ruler) (encoded []byte, err error) {
	err = rule(ctx, t, func(*verdict.Reading) {}, func(r *ruling) error {
		encoded = cborenc.Marshal(r)
		return nil
	})
	return encoded, err
}

// rule hears a ticket in this process, unless it may need a panel that only part of the cluster has yet. A node of release 4.0.0 then
// gives that release's verdict, which can be final.
func (s *Server) rule(ctx context.Context, t *ticket, about func(*verdict.Reading), use func(*ruling) error) error {
	if s.Judges == nil {
		return s.ruleHere(ctx, t, about, use)
	}
	old := s.Judges.OldJudgeFor(t.Room)
	if old == "" {
		err := s.ruleHere(ctx, t, about, func(r *ruling) error {
			// Only a hearing may have shown which room it is, and how large.
			if r.Status == verdict.Provisional && r.Reading != nil {
				old = s.Judges.OldJudgeFor(r.Reading.Room)
			}
			if old != "" {
				return nil
			}
			return use(r)
		})
		if old == "" {
			return err
		}
	}
	return s.forward(ctx, old, t, s.ruleHere, about, use)
}

// judgeInOneRelease is judge, but that a node of release 4.0.0 has the last word where it would have in rule.
// This process hears the ticket first all the same, as that tells the notes which are made of it what an erasure must not have overtaken.
func (s *Server) judgeInOneRelease(ctx context.Context, t *ticket, about func(*verdict.Reading), send deliver) error {
	var own answer
	old := ""
	err := s.judge(ctx, t, about, func(ctx context.Context, a answer) error {
		if s.Judges != nil && a.Status == verdict.Provisional {
			own, old = a, s.Judges.OldJudgeFor(t.Room)
		}
		if old != "" {
			return nil
		}
		return send(ctx, a)
	})
	if old == "" {
		return err
	}
	var theirs answer
	if err := s.forward(ctx, old, t, s.ruleHere, about, func(r *ruling) error { return json.Unmarshal(r.JSON, &theirs) }); err != nil {
		return err
	}
	theirs.OtherRoomsMissing = own.OtherRoomsMissing && theirs.Status == verdict.Provisional
	for _, participant := range theirs.mayName() {
		fanout.Quote(ctx, t.Room, participant)
	}
	ctx, cancel := context.WithTimeout(ctx, s.patience(t))
	defer cancel()
	return send(ctx, theirs)
}

// mayName returns those whom an answer blames or waits for. Another hearing of its ticket reads everybody else whose name it has.
func (a *answer) mayName() []string {
	named := []string{a.Culprit}
	for _, suspect := range a.Suspects {
		named = append(named, suspect.Culprit)
	}
	if a.Earlier != nil {
		named = append(named, a.Earlier.Culprit)
	}
	if a.Waiting != nil {
		for _, awaited := range a.Waiting.People {
			named = append(named, awaited.Participant)
		}
	}
	return slices.DeleteFunc(named, func(id string) bool { return id == "" })
}

func (s *Server) ruleHere(ctx context.Context, t *ticket, about func(*verdict.Reading), use func(*ruling) error) error {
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
