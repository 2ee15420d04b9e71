package httpapi

import (
	"context"
	"crypto/rand"
	"net/http"
	"slices"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"example.com/freezeframe/internal/diagnosis/timeline"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/server/auth"
	"example.com/freezeframe/report"
)

const (
	sharedPrefix = "shared/"
	// A customer's link lasts shareLife unless the agent asks for another time, up to longestShareLife.
	shareLife        = 7 * 24 * time.Hour
	longestShareLife = 30 * 24 * time.Hour
	// shareMargin is the calm time, in ms, that the view shows on either side of the episode.
	shareMargin = 45_000
)

// customerView is the evidence for one customer. It is a list of what may be shown, so that nothing which is added
// to a verdict or a timeline reaches them: it has no id or name but their own.
type customerView struct {
	Version   int   `json:"v"`
	IssuedAt  int64 `json:"issued_at"`
	ExpiresAt int64 `json:"expires_at"`

	Name     string         `json:"name,omitzero"`
	Asked    clock.Span     `json:"asked"`
	Side     verdict.Side   `json:"side"`
	Status   verdict.Status `json:"status"`
	Reply    string         `json:"reply"`
	Start    int64          `json:"start,omitzero"`
	End      int64          `json:"end,omitzero"`
	Affected int            `json:"affected"`
	Compared int            `json:"compared"`

	timeline.Grid
	LostMs    []report.Num `json:"lost_ms"`
	Watching  []int        `json:"watching"`
	Hit       []int        `json:"hit"`
	Estimated bool         `json:"estimated"`
	// Where Reports is below Expected, the people who were hit may be just those who are not counted.
	Reports  []int `json:"reports"`
	Expected []int `json:"expected"`
	// Their own reports and stays tell a step whose reports are missing from one in which they watched nothing.
	OwnReports []int            `json:"own_reports"`
	MissingMs  []int64          `json:"missing_ms,omitzero"`
	Stays      []customerStay   `json:"stays"`
	Uploads    []customerUpload `json:"uploads"`
}

type customerStay struct {
	Joined int64 `json:"joined_at"`
	Left   int64 `json:"left_at,omitzero"`
}

// customerUpload is what one of their sessions sent.
type customerUpload struct {
	Reports []int        `json:"reports"`
	Kbps    []report.Num `json:"uplink_kbps"`
	Packets []report.Num `json:"packets"`
	Lost    []report.Num `json:"lost"`
}

func (view *customerView) setOwn(p *timeline.Person) {
	view.LostMs, view.OwnReports, view.MissingMs = p.LostMs, p.Reports, p.MissingMs
	for _, stay := range p.Stays {
		inView := stay.Joined < view.To && (stay.Left == 0 || stay.Left > view.From)
		if inView {
			view.Stays = append(view.Stays, customerStay{stay.Joined, stay.Left})
		}
	}
	for _, session := range p.Sessions {
		if slices.ContainsFunc(session.Packets, report.Num.Known) {
			view.Uploads = append(view.Uploads, customerUpload{session.Reports, session.Kbps, session.Packets, session.Lost})
		}
	}
}

// share judges the ticket and keeps a customer's view of it. Like issue, it takes no verdict from the caller.
func (s *Server) share(w http.ResponseWriter, c *call) error {
	life, err := c.millis("life", new(shareLife.Milliseconds()))
	if err != nil {
		return err
	}
	if life < time.Minute.Milliseconds() || life > longestShareLife.Milliseconds() {
		return apierr.New(apierr.Invalid, "life must be from a minute to 30 days, in milliseconds")
	}
	if s.Retention != nil && s.Retention() > 0 {
		life = min(life, max(s.Retention(), time.Minute).Milliseconds()) // the view is kept no longer
	}
	return s.judgeSpan(c, query.Options{}, func(_ context.Context, a answer) error {
		ctx, cancel := context.WithTimeout(c.Context(), longWait+writeWait)
		defer cancel()
		view, err := s.customerView(ctx, a.Verdict)
		if err != nil {
			return err
		}
		now := s.Now()
		expires, id := now.Add(time.Duration(life)*time.Millisecond).Truncate(time.Minute), rand.Text()
		view.IssuedAt, view.ExpiresAt = now.UnixMilli(), expires.UnixMilli()
		text, err := json.Marshal(view, encoding)
		if err != nil {
			return err
		}
		if err := s.Rooms.PutNote(ctx, a.Reading.Room, sharedPrefix+id, text); err != nil {
			return err
		}
		return writeJSON(w, struct {
			Token     string `json:"token"`
			ExpiresAt int64  `json:"expires_at"`
		}{s.Keys.ShareToken(a.Reading.Room, id, now, expires), view.ExpiresAt})
	})
}

func (s *Server) customerView(ctx context.Context, v *verdict.Verdict) (*customerView, error) {
	asked := clock.Span{From: v.Reading.From, To: v.Reading.To}
	shown := asked
	if v.End > v.Start {
		shown = clock.Span{From: v.Start, To: v.End}.Widen(shareMargin, shareMargin)
	}
	t, err := s.service.Timeline(ctx, v.Reading.Room, query.View{Span: shown, Participant: v.Reading.Participant})
	if err != nil {
		return nil, err
	}
	view := &customerView{
		Version: noteVersion, Name: v.Reading.Name, Asked: asked, Side: v.Side, Status: v.Status, Reply: v.Reply,
		Start: v.Start, End: v.End, Affected: v.Affected, Compared: v.Compared,
		Grid: t.Grid, Watching: t.Everyone.Watching, Hit: t.Everyone.Hit, Estimated: t.Estimated,
		Reports: t.Reports, Expected: t.Expected,
	}
	view.setOwn(t.Person)
	return view, nil
}

// shared shows a customer's view to whoever has its link. It reads one note, so a link that leaks cannot make the cluster judge.
func (s *Server) shared(w http.ResponseWriter, c *call) error {
	room, id, ok := s.Keys.Shared(bearer(c.Request), s.Now())
	if !ok {
		// Nobody has a role here, so this only tells another valid credential from none.
		if err := s.admit(c, audience{roles: []auth.Role{}, needs: "the token of a customer's link"}); apierr.Is(err, apierr.Forbidden) {
			return err
		}
		return apierr.New(apierr.Unauthorized, "this link has expired, or is not complete")
	}
	ctx, cancel := context.WithTimeout(c.Context(), s.TicketWait)
	defer cancel()
	return s.gates.timelines.pass(ctx, room, func() error {
		text, err := readNote(ctx, s.Rooms, room, sharedPrefix+id)
		switch {
		case apierr.Is(err, apierr.UnknownRoom), err == nil && text == nil:
			return apierr.New(apierr.NotFound, "the data behind this link is no longer kept")
		case err != nil:
			// The cause may name shards and nodes, which are not the customer's business.
			return apierr.New(apierr.Unavailable, "this page cannot be shown just now")
		}
		return writeJSON(w, jsontext.Value(text))
	})
}
