package apiclient

import (
	"cmp"
	"context"
	"maps"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/go-json-experiment/json"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
)

// Options are the choices that come with a ticket.
type Options struct {
	AllWitnesses bool
	// Participant settles which of several people a free-text ticket means.
	Participant string
	// Wait, of up to 25 s, has a provisional verdict held until its status changes or, if Since is set, it has another digest than that.
	Wait  time.Duration
	Since string
}

// Query returns the parameters that ask for the options.
func (o Options) Query(query url.Values) url.Values {
	if o.AllWitnesses {
		query.Set("witnesses", "all")
	}
	if o.Participant != "" {
		query.Set("participant", o.Participant)
	}
	if o.Wait > 0 {
		query.Set("wait", strconv.FormatInt(o.Wait.Milliseconds(), 10))
	}
	if o.Since != "" {
		query.Set("since", o.Since)
	}
	return query
}

// Verdict asks about a participant's worst episode in a span.
func (c *Client) Verdict(ctx context.Context, room, participant string, span clock.Span, opt Options) (*verdict.Verdict, error) {
	opt.Participant = participant
	return c.verdict(ctx, RoomPath(room)+"/verdict", SpanQuery(span), opt)
}

// Ask asks in free text, such as "Anna, room 7731, around 20:14".
func (c *Client) Ask(ctx context.Context, text, tz string, opt Options) (*verdict.Verdict, error) {
	return c.verdict(ctx, "/v1/verdict", url.Values{"q": {text}, "tz": {tz}}, opt)
}

// Ticket is a free-text ticket with what a ticket desk knows of it. It may be a whole mail.
type Ticket struct {
	Text        string `json:"q"`
	Zone        string `json:"tz,omitzero"`
	At          int64  `json:"at,omitzero"`
	Participant string `json:"participant,omitzero"`
	Room        string `json:"room,omitzero"`
}

// AskTicket is Ask for a text that may not fit in a URL.
func (c *Client) AskTicket(ctx context.Context, t Ticket) (*verdict.Verdict, error) {
	body, err := c.AskTicketJSON(ctx, t, Options{})
	if err != nil {
		return nil, err
	}
	var v verdict.Verdict
	return &v, json.Unmarshal(body, &v)
}

// AskTicketJSON returns the answer as the API gives it.
func (c *Client) AskTicketJSON(ctx context.Context, t Ticket, opt Options) ([]byte, error) {
	t.Participant, opt.Participant = cmp.Or(opt.Participant, t.Participant), ""
	body, err := json.Marshal(t)
	if err != nil {
		return nil, err
	}
	answer, err := c.ticket(ctx, opt, func(opt Options) request {
		return request{method: http.MethodPost, path: "/v1/verdict?" + opt.Query(url.Values{}).Encode(), key: c.config.AgentKey, body: body}
	})
	if err != nil {
		return nil, err
	}
	return answer, confirm(answer, "side")
}

func (c *Client) verdict(ctx context.Context, path string, query url.Values, opt Options) (*verdict.Verdict, error) {
	answer, err := c.ticket(ctx, opt, func(opt Options) request {
		return request{method: http.MethodGet, path: path + "?" + opt.Query(maps.Clone(query)).Encode(), key: c.config.AgentKey}
	})
	if err != nil {
		return nil, err
	}
	var v verdict.Verdict
	if err := json.Unmarshal(answer, &v); err != nil {
		return nil, err
	} else if v.Side == "" {
		return nil, lacks("side")
	}
	return &v, nil
}

// SignInLink returns a link that opens the first node's console signed in, once.
// The code is in the fragment, which browsers send to no server.
func (c *Client) SignInLink(ctx context.Context) (string, error) {
	if len(c.config.URLs) == 0 {
		return "", errNoNodes
	}
	node := c.config.URLs[0]
	body, err := c.fetch(ctx, node, request{method: http.MethodPost, path: "/v1/sign-in-codes", key: c.config.AgentKey})
	if err != nil {
		return "", err
	}
	var answer struct {
		Code string `json:"code"`
	}
	err = json.Unmarshal(body, &answer)
	return strings.TrimSuffix(node, "/") + "/#code=" + answer.Code, err
}
