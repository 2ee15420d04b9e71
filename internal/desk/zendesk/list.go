package zendesk

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"example.com/freezeframe/internal/desk"
)

// cursor says whether a list goes on, and where.
type cursor struct {
	More  bool   `json:"has_more"`
	After string `json:"after_cursor"`
}

// Since lists the new tickets, and the chats that have changed, as a complaint may come long after the greeting that opened one.
func (z *Zendesk) Since(ctx context.Context, from desk.Mark) ([]desk.Arrival, error) {
	made, err := z.madeSince(ctx, from)
	if err != nil {
		return nil, err
	}
	changed, err := z.chatsChangedSince(ctx, from.Time)
	return append(made, changed...), err
}

// madeSince pages back from the newest ticket. An imported ticket has a new id and an old time, so a page of old ones
// ends the list only if it reaches the mark's own ticket.
func (z *Zendesk) madeSince(ctx context.Context, from desk.Mark) (arrivals []desk.Arrival, err error) {
	last, err := strconv.ParseInt(from.Last, 10, 64)
	if err != nil {
		last = math.MaxInt64
	}
	err = z.list(ctx, "-id", func(page []ticket) (goOn bool) {
		recent, reached := false, false
		for _, t := range page {
			recent, reached = recent || !t.Created.Before(from.Time), reached || t.ID <= last
			arrivals = append(arrivals, desk.Arrival{ID: fmt.Sprint(t.ID), Created: t.Created})
		}
		return recent || !reached
	})
	return arrivals, err
}

// chatsChangedSince finds a customer's further messages. They update the ticket at the latest when the chat has been quiet
// for ten minutes. One that is updated during the paging jumps to a page that has been read, and is in the next list.
func (z *Zendesk) chatsChangedSince(ctx context.Context, from time.Time) (arrivals []desk.Arrival, err error) {
	err = z.list(ctx, "-updated_at", func(page []ticket) (goOn bool) {
		for _, t := range page {
			if t.Updated.Before(from) {
				return false
			}
			// The latest change lets the mark pass all others, so that a bulk update of mails is not listed for ever.
			if t.isChat() || len(arrivals) == 0 {
				arrivals = append(arrivals, desk.Arrival{ID: fmt.Sprint(t.ID), Created: t.Created, Updated: t.Updated})
			}
		}
		return true
	})
	return arrivals, err
}

// list visits the pages of all tickets in some order.
func (z *Zendesk) list(ctx context.Context, order string, visit func([]ticket) (goOn bool)) error {
	query := url.Values{"sort": {order}, "page[size]": {"100"}}
	for {
		var page struct {
			Tickets []ticket `json:"tickets"`
			Meta    cursor   `json:"meta"`
		}
		if err := z.call(ctx, http.MethodGet, "/api/v2/tickets?"+query.Encode(), nil, &page); err != nil {
			return err
		}
		goOn := visit(page.Tickets)
		if !goOn || !page.Meta.More {
			return nil
		}
		query.Set("page[after]", page.Meta.After)
	}
}
