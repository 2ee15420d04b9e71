// Package desktest has stand-ins for Zendesk and Intercom, written from their documentation with its limits, retries and errors.
// They share no code with the desk, and were never compared with the real services.
package desktest

import (
	"bytes"
	"context"
	"fmt"
	"html"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/go-json-experiment/json"

	"example.com/freezeframe/internal/lib/sleep"
)

// The credentials that the stand-ins take.
const (
	ClientID      = "freezeframe"
	ClientSecret  = "client-secret"
	WebhookSecret = "webhook-secret"
	AccessToken   = "access-token"
	AdminID       = "814860"
)

// Customer is a requester. Country and Lead are Intercom's alone.
type Customer struct {
	Name, ExternalID, Zone, Country string
	Lead                            bool
}

// Ticket is a ticket or a conversation.
type Ticket struct {
	Customer
	Subject, Body string
	// Closed is Zendesk's alone, and ByAgent and Snoozed are Intercom's.
	Closed, ByAgent, Snoozed, Deleted bool
	Created                           time.Time
	Comments                          []Comment
	// Messaging says that it comes from Zendesk's widget. Its description is then a title, and Body is its first message.
	Messaging bool

	id      int
	updated time.Time
	// listed is when searches and lists begin to show it, on the test's clock.
	listed  time.Time
	replies []reply
}

// reply is a customer's further message.
type reply struct {
	text string
	at   time.Time
}

// Comment is what was written on a ticket after its first message.
type Comment struct {
	HTML   string
	Public bool
	At     time.Time
}

// StandIn is one account. Set its fields before it is used.
type StandIn struct {
	// Limit is the calls that it takes in each window of time.
	Limit int
	// JobTime is how long a bulk job takes, and OtherJobs how many of the 30 are somebody else's.
	JobTime   time.Duration
	OtherJobs int
	// Skew is how far its clock is ahead of the test's, and ListLag how long a new ticket takes to be listed.
	Skew, ListLag time.Duration
	// Client sends the webhooks of tickets that are made through the API.
	Client *http.Client

	routes *http.ServeMux
	window time.Duration
	// chatIdle is how long a chat must have been quiet before its ticket counts as updated.
	chatIdle time.Duration
	// limited answers a call past the limit, sign makes a webhook, and retry says how long to wait before repeating one.
	limited func(w http.ResponseWriter, now, reset time.Time)
	sign    func(t *Ticket, at time.Time) (http.Header, []byte)
	retry   func(attempts int, answer *http.Response) (time.Duration, bool)

	mu          sync.Mutex
	tickets     []*Ticket
	windowStart time.Time
	inWindow    int
	calls       map[string]int
	tokens      map[string]time.Time
}

type object = map[string]any

// Now returns the time on its clock, which shows whole seconds.
func (s *StandIn) Now() time.Time { return time.Now().Add(s.Skew).Truncate(time.Second) }

func (s *StandIn) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Date", s.Now().UTC().Format(http.TimeFormat))
	s.mu.Lock()
	defer s.mu.Unlock()
	if start := s.Now().Truncate(s.window); !start.Equal(s.windowStart) {
		s.windowStart, s.inWindow = start, 0
	}
	s.inWindow++
	s.calls["all"]++
	if s.inWindow > s.Limit {
		s.calls["limited"]++
		s.limited(w, s.Now(), s.windowStart.Add(s.window))
		return
	}
	_, route := s.routes.Handler(r)
	s.calls[route]++
	s.routes.ServeHTTP(w, r)
}

// Calls counts those of a route's pattern, or "all", or those that were "limited".
func (s *StandIn) Calls(kind string) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.calls[kind]
}

// RevokeTokens ends all OAuth tokens.
func (s *StandIn) RevokeTokens() {
	s.mu.Lock()
	defer s.mu.Unlock()
	clear(s.tokens)
}

// File makes a ticket, and sends no webhook. It returns the ticket's id.
func (s *StandIn) File(t Ticket) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.file(t)
}

func (s *StandIn) file(t Ticket) int {
	t.id, t.updated, t.listed = len(s.tickets)+1, s.Now(), time.Now().Add(s.ListLag)
	if t.Created.IsZero() {
		t.Created = t.updated
	}
	s.tickets = append(s.tickets, &t)
	return t.id
}

// Update changes a ticket, as an agent would.
func (s *StandIn) Update(id int, change func(*Ticket)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change(s.tickets[id-1])
	s.tickets[id-1].updated = s.Now()
}

// Reply adds a customer's message to a conversation, and sends no webhook.
func (s *StandIn) Reply(id int, text string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	t := s.tickets[id-1]
	t.replies = append(t.replies, reply{text, s.Now()})
	if s.chatIdle == 0 {
		t.updated = s.Now()
		return
	}
	replies := len(t.replies)
	time.AfterFunc(s.chatIdle, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if len(t.replies) == replies {
			t.updated = s.Now()
		}
	})
}

func (t *Ticket) isListed() bool { return !t.Deleted && !time.Now().Before(t.listed) }

// Ticket returns a copy of one.
func (s *StandIn) Ticket(id int) Ticket {
	s.mu.Lock()
	defer s.mu.Unlock()
	t := *s.tickets[id-1]
	t.Comments = slices.Clone(t.Comments)
	return t
}

func (s *StandIn) find(id string) *Ticket {
	n, _ := strconv.Atoi(id)
	if n < 1 || n > len(s.tickets) || s.tickets[n-1].Deleted {
		return nil
	}
	return s.tickets[n-1]
}

var template = regexp.MustCompile(`\{\{.*?\}\}|\{%.*?%\}`)

// Expanded takes the place of a comment that the vendor would have run as a template, before or after decoding its entities.
const Expanded = "a template was expanded"

func (s *StandIn) comment(t *Ticket, body string, public bool) {
	if template.MatchString(html.UnescapeString(body)) {
		body = Expanded
	}
	t.Comments, t.updated = append(t.Comments, Comment{body, public, time.Now()}), s.Now()
}

// Webhook returns the headers and body that tell of a ticket, as signed at some time.
func (s *StandIn) Webhook(id int, signed time.Time) (http.Header, []byte) {
	t := s.Ticket(id)
	return s.sign(&t, signed)
}

// Deliver sends a ticket's webhook, with the vendor's retries, and reports whether it was taken.
func (s *StandIn) Deliver(ctx context.Context, client *http.Client, url string, id int) bool {
	header, body := s.Webhook(id, s.Now())
	for attempts := 1; ; attempts++ {
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
		if err != nil {
			return false
		}
		request.Header = header
		answer, err := client.Do(request)
		if err == nil {
			_ = answer.Body.Close()
			if answer.StatusCode == http.StatusOK {
				return true
			}
		}
		pause, again := s.retry(attempts, answer)
		if !again || !sleep.For(ctx, pause) {
			return false
		}
	}
}

func answer(w http.ResponseWriter, status int, body any) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_, _ = w.Write(encode(body))
}

func encode(value any) []byte {
	data, err := json.Marshal(value, json.Deterministic(true))
	if err != nil {
		panic(err)
	}
	return data
}

// decode reads a request's JSON, or answers that it is none.
func decode(w http.ResponseWriter, r *http.Request, into any) bool {
	if err := json.UnmarshalRead(r.Body, into); err != nil || r.Header.Get("Content-Type") != "application/json" {
		answer(w, http.StatusBadRequest, object{"error": fmt.Sprint("the body must be JSON: ", err)})
		return false
	}
	return true
}

// orNull gives null for what is not set, as both vendors do.
func orNull(text string) any {
	if text == "" {
		return nil
	}
	return text
}
