// Package zendesk connects the desk to a Zendesk account.
//
// Zendesk allows an account 100 single updates of tickets a minute, and agents' own updates count towards them.
// So all notes go through its bulk jobs, of up to 100 tickets each.
package zendesk

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"example.com/freezeframe/internal/desk"
	"example.com/freezeframe/internal/desk/vendorapi"
)

const ticketCreated = "zen:event-type:ticket.created"

// Config names an account, its confidential OAuth client and its webhook's signing secret.
type Config struct {
	vendorapi.Config
	ClientID, ClientSecret, WebhookSecret string
}

// Zendesk is a desk.Vendor.
type Zendesk struct {
	*session
	webhookSecret string
	jobs          *jobs
}

// New makes no call.
func New(config Config) *Zendesk {
	s := newSession(config)
	return &Zendesk{session: s, webhookSecret: config.WebhookSecret, jobs: newJobs(s)}
}

// Account is the account's address.
func (z *Zendesk) Account() string { return z.api.URL() }

// Now is the time on Zendesk's clock.
func (z *Zendesk) Now() time.Time { return z.api.Now() }

// Pace leaves 10 of the account's 30 jobs to others. Lingering bounds the batches that are not full to 30 a minute.
func (*Zendesk) Pace() desk.Pace { return desk.Pace{Batch: 100, Batches: 20, Linger: 2 * time.Second} }

// Event reads a webhook that subscribes to Zendesk's events. The signature is base64(HMAC-SHA256(timestamp + body)).
func (z *Zendesk) Event(header http.Header, body []byte) (event desk.Event, err error) {
	timestamp := header.Get("X-Zendesk-Webhook-Signature-Timestamp")
	mac := hmac.New(sha256.New, []byte(z.webhookSecret))
	mac.Write([]byte(timestamp))
	mac.Write(body)
	if !hmac.Equal([]byte(header.Get("X-Zendesk-Webhook-Signature")), base64.StdEncoding.AppendEncode(nil, mac.Sum(nil))) {
		return event, desk.ErrSignature
	}
	event.Signed, err = time.Parse(time.RFC3339, timestamp)
	if err != nil {
		return event, err
	}
	var payload struct {
		Type   string `json:"type"`
		Detail struct {
			// The documentation gives ids both as strings and as numbers.
			ID      jsontext.Value `json:"id"`
			Created time.Time      `json:"created_at"`
		} `json:"detail"`
	}
	if err := vendorapi.Decode(body, &payload); err != nil {
		return event, err
	}
	if payload.Type == "" {
		return event, errors.New("this is no event: subscribe the webhook to " + ticketCreated + ", and not to a trigger")
	}
	if payload.Type != ticketCreated {
		return event, nil
	}
	id, err := strconv.ParseInt(strings.Trim(string(payload.Detail.ID), `"`), 10, 64)
	if err != nil || id < 1 || payload.Detail.Created.IsZero() {
		return event, errors.New("the event lacks detail.id or detail.created_at")
	}
	event.Arrival = desk.Arrival{ID: fmt.Sprint(id), Created: payload.Detail.Created}
	return event, nil
}

type ticket struct {
	ID          int64     `json:"id"`
	Subject     string    `json:"subject"`
	Description string    `json:"description"`
	Status      string    `json:"status"`
	Requester   int64     `json:"requester_id"`
	Created     time.Time `json:"created_at"`
	Updated     time.Time `json:"updated_at"`
	Messaging   bool      `json:"from_messaging_channel"`
	Via         struct {
		Channel any `json:"channel"`
	} `json:"via"`
}

// Read takes two calls: one for the tickets, and one for their requesters.
func (z *Zendesk) Read(ctx context.Context, ids []string) (map[string]desk.Ticket, error) {
	type user struct {
		ID         int64  `json:"id"`
		Name       string `json:"name"`
		ExternalID string `json:"external_id"`
		Zone       string `json:"time_zone"`
		IANAZone   string `json:"iana_time_zone"`
	}
	var found struct {
		Tickets []ticket `json:"tickets"`
	}
	if err := z.call(ctx, http.MethodGet, "/api/v2/tickets/show_many?ids="+strings.Join(ids, ","), nil, &found); err != nil || len(found.Tickets) == 0 {
		return nil, err
	}
	var requesters []string
	for _, t := range found.Tickets {
		requesters = append(requesters, fmt.Sprint(t.Requester))
	}
	var people struct {
		Users []user `json:"users"`
	}
	if err := z.call(ctx, http.MethodGet, "/api/v2/users/show_many?ids="+strings.Join(requesters, ","), nil, &people); err != nil {
		return nil, err
	}
	users, tickets := map[int64]user{}, map[string]desk.Ticket{}
	for _, u := range people.Users {
		users[u.ID] = u
	}
	for _, t := range found.Tickets {
		u := users[t.Requester]
		read := desk.Ticket{
			Subject: t.Subject, Body: t.Description, Version: t.Updated.Format(time.RFC3339Nano), Closed: t.Status == "closed",
			Name: u.Name, Participant: u.ExternalID, Zone: cmp.Or(u.IANAZone, u.Zone),
		}
		if t.isChat() {
			read = z.asChat(t.ID, read)
		}
		tickets[fmt.Sprint(t.ID)] = read
	}
	return tickets, nil
}

// Notes looks at the latest 100 comments.
func (z *Zendesk) Notes(ctx context.Context, id string) (notes []string, err error) {
	var page struct {
		Comments []struct {
			Public bool   `json:"public"`
			Body   string `json:"html_body"`
		} `json:"comments"`
	}
	query := url.Values{"sort": {"-created_at"}, "page[size]": {"100"}}
	err = z.call(ctx, http.MethodGet, "/api/v2/tickets/"+id+"/comments?"+query.Encode(), nil, &page)
	for _, comment := range slices.Backward(page.Comments) {
		if !comment.Public {
			notes = append(notes, comment.Body)
		}
	}
	return notes, err
}
