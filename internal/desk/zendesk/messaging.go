package zendesk

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"time"

	"example.com/freezeframe/internal/desk"
	"example.com/freezeframe/internal/desk/vendorapi"
)

// chatTitle begins the subject and the description that Zendesk gives a conversation.
const chatTitle = "Conversation with "

// isChat reports whether a ticket comes from the messaging widget or a social channel, whose messages are no comments.
func (t ticket) isChat() bool {
	return t.Messaging || t.Via.Channel == "native_messaging"
}

// asChat returns a ticket with the customer's messages in the place of its title. No webhook tells of further ones.
func (z *Zendesk) asChat(id int64, t desk.Ticket) desk.Ticket {
	if strings.HasPrefix(t.Subject, chatTitle) {
		t.Subject = ""
	}
	if strings.HasPrefix(t.Body, chatTitle) {
		t.Body = ""
	}
	t.Unfinished = true
	t.Chat = func(ctx context.Context) ([]desk.Message, error) { return z.messages(ctx, id) }
	return t
}

// logEvent is an entry of a ticket's conversation log.
type logEvent struct {
	Created time.Time `json:"created_at"`
	Author  struct {
		Type string `json:"type"`
	} `json:"author"`
	// A comment, such as the title, has neither of these. A filled form has the second.
	Content struct {
		Text string `json:"text"`
		Form string `json:"textFallback"`
	} `json:"content"`
}

// messages returns what the customer wrote in a ticket's conversation log.
func (z *Zendesk) messages(ctx context.Context, id int64) (messages []desk.Message, err error) {
	query := url.Values{"sort": {"created_at"}, "page[size]": {"100"}}
	for {
		var page struct {
			Events []logEvent `json:"events"`
			Meta   cursor     `json:"meta"`
		}
		err = z.call(ctx, http.MethodGet, fmt.Sprintf("/api/v2/tickets/%d/conversation_log?%s", id, query.Encode()), nil, &page)
		if vendorapi.Status(err) == http.StatusNotFound {
			return nil, nil
		}
		for _, e := range page.Events {
			text := cmp.Or(e.Content.Text, e.Content.Form)
			if text != "" && (e.Author.Type == "user" || e.Author.Type == "end-user") {
				messages = append(messages, desk.Message{Text: text, At: e.Created})
			}
		}
		if err != nil || !page.Meta.More {
			return messages, err
		}
		query.Set("page[after]", page.Meta.After)
	}
}
