package httpapi

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"strconv"

	"example.com/freezeframe/internal/diagnosis/incident"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/query"
)

const defaultIncidents, mostIncidents = 100, 1000

// Overview is what is known over all rooms.
type Overview interface {
	Incidents(ctx context.Context, f *incident.Filter) ([]incident.Incident, error)
	// ListIncidents also says what the list lacks. A partial one leaves out the shards that are out of reach.
	ListIncidents(ctx context.Context, f *incident.Filter, partial bool) (incident.List, error)
	RelaysNow(ctx context.Context) (*query.RelayList, error)
}

// gap is what a partial list lacks.
type gap struct {
	Shards  []uint32 `json:"shards"`
	Message string   `json:"message"`
}

// gapOf returns nil if no shard is missing.
func gapOf(missing []uint32) *gap {
	if len(missing) == 0 {
		return nil
	}
	lacks := "the incidents of the senders in their rooms"
	if missing[0] == 0 {
		lacks += ", and all incidents that span rooms"
	}
	return &gap{missing, "Some shards are out of reach. This list lacks " + lacks + ". Incidents that began since may not have been found."}
}

// overview answers with what a look at all rooms finds. Such looks queue together, so they hold up no room's.
func (s *Server) overview(w http.ResponseWriter, c *call, look func(context.Context) (any, error)) error {
	ctx, cancel := context.WithTimeout(c.Context(), longWait)
	defer cancel()
	return s.gates.timelines.pass(ctx, "", func() error {
		found, err := look(ctx)
		if err != nil {
			return err
		}
		return writeLarge(w, c, found)
	})
}

func (c *call) incidentFilter() (*incident.Filter, error) {
	f := &incident.Filter{Side: verdict.Side(c.param("side")), Room: c.param("room"), Relay: c.param("relay"), Open: c.param("open") == "true"}
	var err error
	f.Limit, err = strconv.Atoi(cmp.Or(c.param("limit"), strconv.Itoa(defaultIncidents)))
	if err != nil || f.Limit < 1 || f.Limit > mostIncidents {
		return nil, apierr.New(apierr.Invalid, "limit must be from 1 to %d", mostIncidents)
	}
	if f.Side != "" && f.Side != verdict.Relay && f.Side != verdict.Sender && f.Side != verdict.Cohort {
		return nil, apierr.New(apierr.Invalid, "side must be relay, sender, cohort or absent")
	}
	if open := c.param("open"); open != "" && !f.Open {
		return nil, apierr.New(apierr.Invalid, "open must be true, or absent")
	}
	if next := c.param("next"); next != "" {
		f.After = new(incident.Incident)
		if _, err := fmt.Sscanf(next, "%d.%s", &f.After.Start, &f.After.ID); err != nil {
			return nil, apierr.New(apierr.Invalid, "next must be that of an earlier page")
		}
	}
	f.Span, err = c.openSpan()
	return f, err
}

func (s *Server) incidents(w http.ResponseWriter, c *call) error {
	f, err := c.incidentFilter()
	if err != nil {
		return err
	}
	partial := c.param("partial")
	if partial != "" && partial != "true" && partial != "false" {
		return apierr.New(apierr.Invalid, "partial must be true, false or absent")
	}
	return s.overview(w, c, func(ctx context.Context) (any, error) {
		var page struct {
			Incidents     []incident.Incident `json:"incidents"`
			Next          string              `json:"next,omitzero"`
			Gap           *gap                `json:"gap,omitzero"`
			ExpiredBefore int64               `json:"expired_before,omitzero"`
		}
		size := f.Limit
		f.Limit++
		list, err := s.Rooms.ListIncidents(ctx, f, partial == "true")
		page.Incidents, page.Gap, page.ExpiredBefore = list.Incidents, gapOf(list.MissingShards), list.ExpiredBefore
		if len(page.Incidents) > size {
			last := page.Incidents[size-1]
			page.Incidents, page.Next = page.Incidents[:size], fmt.Sprintf("%d.%s", last.Start, last.ID)
		}
		if len(page.Incidents) > 0 {
			c.subject.Room = f.Room // which may otherwise be a name
		}
		return &page, err
	})
}

func (s *Server) incident(w http.ResponseWriter, c *call) error {
	id, err := c.id("id", new(string))
	if err != nil {
		return err
	}
	return s.overview(w, c, func(ctx context.Context) (any, error) { return s.findIncident(ctx, id) })
}

func (s *Server) findIncident(ctx context.Context, id string) (*incident.Incident, error) {
	found, err := s.Rooms.Incidents(ctx, &incident.Filter{ID: id, Span: incident.StartOf(id), Limit: 1})
	if len(found) == 0 {
		return nil, cmp.Or[error](err, apierr.New(apierr.NotFound, "there is no incident with that id; it may have been withdrawn, or have expired"))
	}
	return &found[0], nil
}

func (s *Server) relays(w http.ResponseWriter, c *call) error {
	return s.overview(w, c, func(ctx context.Context) (any, error) { return s.Rooms.RelaysNow(ctx) })
}

func (s *Server) relayTimeline(w http.ResponseWriter, c *call) error {
	relay, err := c.id("relay", new(string))
	var span clock.Span
	if err == nil && c.param("from")+c.param("to") != "" {
		span, err = c.span()
	}
	if err != nil {
		return err
	}
	return s.overview(w, c, func(ctx context.Context) (any, error) { return s.service.Relay(ctx, relay, span) })
}
