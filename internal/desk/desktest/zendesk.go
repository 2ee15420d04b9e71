package desktest

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	maxBulk       = 100
	maxJobs       = 30
	ticketCreated = "zen:event-type:ticket.created"
)

type zendesk struct {
	*StandIn
	jobs    map[string]object
	running int
	// endpoint is that of the webhook that was made through the API, and users are those that were.
	endpoint string
	users    []Customer
}

// Zendesk returns an account on the Team plan. A ticket's requester has the ticket's id.
func Zendesk() *StandIn {
	s := &StandIn{
		Limit: 200, JobTime: 5 * time.Second, Client: http.DefaultClient, window: time.Minute, chatIdle: 10 * time.Minute,
		routes: http.NewServeMux(), calls: map[string]int{}, tokens: map[string]time.Time{}, sign: signAsZendesk, retry: retryAsZendesk,
		limited: func(w http.ResponseWriter, now, reset time.Time) {
			w.Header().Set("Retry-After", fmt.Sprint(int(reset.Sub(now).Seconds())+1))
			answer(w, http.StatusTooManyRequests, object{"error": "APIRateLimitExceeded"})
		},
	}
	z := &zendesk{StandIn: s, jobs: map[string]object{}}
	s.routes.HandleFunc("POST /oauth/tokens", z.grant)
	for route, handler := range map[string]http.HandlerFunc{
		"GET /api/v2/tickets":                       z.list,
		"GET /api/v2/tickets/show_many":             z.showMany("tickets", asZendeskTicket),
		"GET /api/v2/users/show_many":               z.showMany("users", asZendeskUser),
		"GET /api/v2/tickets/{id}/comments":         z.comments,
		"GET /api/v2/tickets/{id}/conversation_log": z.conversationLog,
		"PUT /api/v2/tickets/update_many":           z.updateMany,
		"GET /api/v2/job_statuses/show_many":        z.jobStatuses,
		"POST /api/v2/webhooks":                     z.subscribe,
		"GET /api/v2/webhooks/{id}/signing_secret":  z.signingSecret,
		"POST /api/v2/users/create_or_update":       z.createUser,
		"POST /api/v2/tickets":                      z.createTicket,
	} {
		s.routes.HandleFunc(route, func(w http.ResponseWriter, r *http.Request) {
			if time.Now().After(s.tokens[r.Header.Get("Authorization")]) {
				answer(w, http.StatusUnauthorized, object{"error": "invalid_token"})
				return
			}
			handler(w, r)
		})
	}
	return s
}

func signAsZendesk(t *Ticket, at time.Time) (http.Header, []byte) {
	body := encode(object{
		"type": ticketCreated, "account_id": 1, "id": rand.Text(), "time": stamp(t.Created), "subject": fmt.Sprint("zen:ticket:", t.id), "zendesk_event_version": "2022-11-06",
		"detail": object{"id": fmt.Sprint(t.id), "requester_id": fmt.Sprint(t.id), "created_at": stamp(t.Created), "subject": t.Subject, "description": t.description(), "status": "NEW"},
	})
	mac := hmac.New(sha256.New, []byte(WebhookSecret))
	mac.Write(append([]byte(stamp(at)), body...))
	return http.Header{"X-Zendesk-Webhook-Signature": {base64.StdEncoding.EncodeToString(mac.Sum(nil))}, "X-Zendesk-Webhook-Signature-Timestamp": {stamp(at)}}, body
}

// retryAsZendesk repeats a timeout five times, 409 three times, and 429 or 503 only with a Retry-After of under a minute.
func retryAsZendesk(attempts int, answer *http.Response) (time.Duration, bool) {
	if answer == nil {
		return 12 * time.Second, attempts <= 5
	}
	seconds, err := strconv.Atoi(answer.Header.Get("Retry-After"))
	if answer.StatusCode == http.StatusTooManyRequests || answer.StatusCode == http.StatusServiceUnavailable {
		return time.Duration(seconds) * time.Second, err == nil && seconds < 60 && attempts <= 5
	}
	return time.Second, answer.StatusCode == http.StatusConflict && attempts <= 3
}

func stamp(t time.Time) string { return t.UTC().Format(time.RFC3339) }

func (z *zendesk) grant(w http.ResponseWriter, r *http.Request) {
	grant := struct {
		Type   string `json:"grant_type"`
		ID     string `json:"client_id"`
		Secret string `json:"client_secret"`
		Scope  string `json:"scope"`
		Life   int    `json:"expires_in"`
	}{Life: 1800}
	if !decode(w, r, &grant) {
		return
	}
	switch {
	case grant.ID != ClientID || grant.Secret != ClientSecret:
		answer(w, http.StatusUnauthorized, object{"error": "invalid_client"})
	case grant.Type != "client_credentials" || grant.Scope != "read write" || grant.Life <= 300 || grant.Life >= 172_800:
		answer(w, http.StatusBadRequest, object{"error": "invalid_request"})
	default:
		token := rand.Text()
		z.tokens["Bearer "+token] = time.Now().Add(time.Duration(grant.Life) * time.Second)
		answer(w, http.StatusCreated, object{"access_token": token, "token_type": "bearer", "scope": grant.Scope, "expires_in": grant.Life})
	}
}

func asZendeskTicket(t *Ticket) object {
	status := "new"
	if t.Closed {
		status = "closed"
	}
	subject, channel := t.Subject, "email"
	if t.Messaging {
		subject, channel = t.description(), "native_messaging"
	}
	return object{
		"id": t.id, "requester_id": t.id, "subject": orNull(subject), "description": t.description(), "status": status,
		"created_at": stamp(t.Created), "updated_at": stamp(t.updated), "via": object{"channel": channel}, "from_messaging_channel": t.Messaging,
	}
}

// description is a Zendesk ticket's first comment.
func (t *Ticket) description() string {
	if t.Messaging {
		return "Conversation with " + t.Name
	}
	return t.Body
}

func (z *zendesk) conversationLog(w http.ResponseWriter, r *http.Request) {
	t := z.find(r.PathValue("id"))
	if t == nil {
		answer(w, http.StatusNotFound, object{"error": "RecordNotFound"})
		return
	}
	message := func(author, text string, at time.Time) object {
		return object{"type": "Messaging::ConversationMessage", "created_at": stamp(at), "author": object{"type": author}, "content": object{"type": "text", "text": text}}
	}
	var events []object
	if t.Messaging {
		events = append(events, message("bot", "Is your video frozen, or is it about an invoice?", t.Created), message("user", t.Body, t.Created))
	}
	events = append(events, object{"type": "Comment", "created_at": stamp(t.Created), "author": object{"type": "user"}, "content": object{"type": "html", "body": t.description()}})
	for _, m := range t.replies {
		events = append(events, message("user", m.text, m.at))
	}
	from, _ := strconv.Atoi(r.FormValue("page[after]"))
	to := min(len(events), from+maxBulk)
	answer(w, http.StatusOK, object{"events": events[from:to], "meta": object{"has_more": to < len(events), "after_cursor": fmt.Sprint(to)}})
}

func asZendeskUser(t *Ticket) object {
	return object{"id": t.id, "name": t.Name, "external_id": orNull(t.ExternalID), "time_zone": orNull(t.Zone)}
}

func (z *zendesk) showMany(field string, form func(*Ticket) object) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var found []object
		for _, id := range strings.Split(r.FormValue("ids"), ",") {
			if t := z.find(id); t != nil && len(found) < maxBulk {
				found = append(found, form(t))
			}
		}
		answer(w, http.StatusOK, object{field: found})
	}
}

// listOrders has, for each order of the list of tickets, the number by which it falls. A cursor is such a number.
var listOrders = map[string]func(*Ticket) int{
	"-id":         func(t *Ticket) int { return t.id },
	"-updated_at": func(t *Ticket) int { return int(t.updated.Unix())<<24 + t.id },
}

func (z *zendesk) list(w http.ResponseWriter, r *http.Request) {
	size, _ := strconv.Atoi(r.FormValue("page[size]"))
	rank := listOrders[r.FormValue("sort")]
	if rank == nil || size < 1 || size > maxBulk {
		answer(w, http.StatusBadRequest, object{"error": "InvalidPaginationParameter"})
		return
	}
	cursor, err := strconv.Atoi(r.FormValue("page[after]"))
	if err != nil {
		cursor = math.MaxInt
	}
	rest := slices.DeleteFunc(slices.Clone(z.tickets), func(t *Ticket) bool { return !t.isListed() || rank(t) >= cursor })
	slices.SortFunc(rest, func(a, b *Ticket) int { return cmp.Compare(rank(b), rank(a)) })
	var page []object
	for _, t := range rest[:min(len(rest), size)] {
		page, cursor = append(page, asZendeskTicket(t)), rank(t)
	}
	answer(w, http.StatusOK, object{"tickets": page, "meta": object{"has_more": len(rest) > size, "after_cursor": fmt.Sprint(cursor)}})
}

func (z *zendesk) comments(w http.ResponseWriter, r *http.Request) {
	t := z.find(r.PathValue("id"))
	if t == nil {
		answer(w, http.StatusNotFound, object{"error": "RecordNotFound"})
		return
	}
	all := []object{{"public": true, "html_body": t.description()}}
	for _, c := range t.Comments {
		all = append(all, object{"public": c.Public, "html_body": `<div class="zd-comment">` + c.HTML + "</div>"})
	}
	if r.FormValue("sort") == "-created_at" {
		slices.Reverse(all)
	}
	answer(w, http.StatusOK, object{"comments": all[:min(len(all), maxBulk)]})
}

type update struct {
	ID      int    `json:"id"`
	Safe    bool   `json:"safe_update"`
	Stamp   string `json:"updated_stamp"`
	Comment struct {
		HTML   string `json:"html_body"`
		Public *bool  `json:"public"`
	} `json:"comment"`
}

func (z *zendesk) updateMany(w http.ResponseWriter, r *http.Request) {
	var batch struct {
		Tickets []update `json:"tickets"`
	}
	if !decode(w, r, &batch) {
		return
	}
	if len(batch.Tickets) > maxBulk {
		answer(w, http.StatusBadRequest, object{"error": "TooManyValues"})
		return
	}
	if z.running+z.OtherJobs >= maxJobs {
		z.calls["limited"]++
		answer(w, http.StatusTooManyRequests, object{"error": "TooManyJobs"})
		return
	}
	job := object{"id": rand.Text(), "status": "queued", "results": nil}
	z.jobs[job["id"].(string)] = job
	z.running++
	time.AfterFunc(z.JobTime, func() {
		z.mu.Lock()
		defer z.mu.Unlock()
		var results []object
		for _, u := range batch.Tickets {
			results = append(results, z.apply(u))
		}
		job["status"], job["results"] = "completed", results
		z.running--
	})
	answer(w, http.StatusOK, object{"job_status": job})
}

func (z *zendesk) apply(u update) object {
	t := z.find(fmt.Sprint(u.ID))
	switch {
	case t == nil:
		return object{"id": u.ID, "error": "TicketNotFound"}
	case t.Closed:
		return object{"id": u.ID, "error": "TicketUpdateFailed"}
	case u.Safe && u.Stamp != stamp(t.updated):
		return object{"id": u.ID, "error": "UpdateConflict"}
	}
	// A comment is public unless it says otherwise.
	z.comment(t, u.Comment.HTML, u.Comment.Public == nil || *u.Comment.Public)
	return object{"id": u.ID, "action": "update", "status": "Updated", "success": true}
}

func (z *zendesk) jobStatuses(w http.ResponseWriter, r *http.Request) {
	var found []object
	for _, id := range strings.Split(r.FormValue("ids"), ",") {
		if job := z.jobs[id]; job != nil {
			found = append(found, job)
		}
	}
	answer(w, http.StatusOK, object{"job_statuses": found})
}

// The rest serves the commands in docs/desk.md.

func (z *zendesk) subscribe(w http.ResponseWriter, r *http.Request) {
	var made struct {
		Webhook struct {
			Status        string   `json:"status"`
			Endpoint      string   `json:"endpoint"`
			Method        string   `json:"http_method"`
			Format        string   `json:"request_format"`
			Subscriptions []string `json:"subscriptions"`
		} `json:"webhook"`
	}
	if !decode(w, r, &made) {
		return
	}
	if hook := made.Webhook; hook.Status == "active" && hook.Method == http.MethodPost && hook.Format == "json" && slices.Contains(hook.Subscriptions, ticketCreated) {
		z.endpoint = hook.Endpoint
	}
	answer(w, http.StatusCreated, object{"webhook": object{"id": "01GDXYD7ZTWYP3G0ZQ"}})
}

func (*zendesk) signingSecret(w http.ResponseWriter, _ *http.Request) {
	answer(w, http.StatusOK, object{"signing_secret": object{"algorithm": "SHA256", "secret": WebhookSecret}})
}

func (z *zendesk) createUser(w http.ResponseWriter, r *http.Request) {
	var made struct {
		User map[string]string `json:"user"`
	}
	if decode(w, r, &made) {
		z.users = append(z.users, Customer{Name: made.User["name"], ExternalID: made.User["external_id"], Zone: made.User["time_zone"]})
		answer(w, http.StatusCreated, object{"user": object{"id": len(z.users)}})
	}
}

func (z *zendesk) createTicket(w http.ResponseWriter, r *http.Request) {
	var made struct {
		Ticket struct {
			Requester int               `json:"requester_id"`
			Subject   string            `json:"subject"`
			Comment   map[string]string `json:"comment"`
		} `json:"ticket"`
	}
	if !decode(w, r, &made) {
		return
	}
	t := made.Ticket
	if t.Requester < 1 || t.Requester > len(z.users) {
		answer(w, http.StatusUnprocessableEntity, object{"error": "RecordInvalid"})
		return
	}
	id := z.file(Ticket{Customer: z.users[t.Requester-1], Subject: t.Subject, Body: t.Comment["body"]})
	if z.endpoint != "" {
		go z.Deliver(context.WithoutCancel(r.Context()), z.Client, z.endpoint, id)
	}
	answer(w, http.StatusCreated, object{"ticket": asZendeskTicket(z.tickets[id-1])})
}
