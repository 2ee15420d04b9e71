package httpapi

import (
	"cmp"
	"context"
	"errors"
	"net/http"

	"github.com/go-json-experiment/json/jsontext"

	"example.com/freezeframe/internal/cluster/fanout"
	"example.com/freezeframe/internal/lane/watermark"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/server/geoip"
	"example.com/freezeframe/report"
)

func (s *Server) serverTime(w http.ResponseWriter, _ *call) error {
	if !s.Cluster.ClockTrusted() {
		return apierr.New(apierr.Unavailable, "this node's clock is not confirmed by the others; ask another node")
	}
	return writeJSON(w, struct {
		Server int64 `json:"server"`
	}{s.Now().UnixMilli()})
}

type sessionList struct {
	sessions []report.Session
	places   *geoip.Database // nil unless addresses are turned into tags
}

func (l *sessionList) UnmarshalJSONFrom(dec *jsontext.Decoder) (err error) {
	l.sessions, err = decodeList(dec, "sessions", maxSessions, func(text []byte) (session report.Session, err error) {
		if err := report.Unmarshal(text, &session); err != nil {
			return session, err
		}
		if err := cmp.Or(query.CheckUnit("joined_at", session.JoinedAt), query.CheckUnit("left_at", session.LeftAt)); err != nil {
			return session, errors.New(err.Error()) // a plain error is given its place in the list
		}
		if err := session.Validate(); err != nil || l.places == nil {
			return session, err
		}
		// The address is no field of a session, so nothing that handles one can store it.
		var given struct {
			IP string `json:"ip"`
		}
		if err := report.Unmarshal(text, &given); err != nil {
			return session, err
		}
		session.Tags, err = l.places.Tag(session.Tags, given.IP)
		return session, err
	})
	return err
}

type grant struct {
	Session string `json:"session"`
	Token   string `json:"token"`
}

func (s *Server) register(w http.ResponseWriter, c *call) error {
	room, err := c.room()
	if err != nil {
		return err
	}
	var body struct {
		Sessions sessionList `json:"sessions"`
		Reload   int64       `json:"reload"`
	}
	body.Sessions.places = s.GeoIP
	came, release := s.Now().UnixMilli(), func() {}
	err = s.awaited(room, watermark.Joins{Earliest: came - unreadJoin, Likely: came - unreadJoin}, func() (err error) {
		release, err = s.rosters.decode(c.Request, maxBodyBytes, &body)
		return err
	})
	defer release()
	if err != nil {
		return err
	}
	sessions := body.Sessions.sessions
	if sessions == nil {
		return apierr.New(apierr.Invalid, "sessions is required")
	}
	answer := func() error {
		ctx, erased := fanout.WithErasureTime(fanout.WithReload(c.Context(), body.Reload))
		grants, err := s.grants(ctx, room, sessions)
		if err != nil {
			return err
		}
		s.registered.add(room, sessions, came)
		return writeJSON(w, struct {
			Sessions []grant `json:"sessions"`
			ErasedAt int64   `json:"erased_at,omitzero"`
		}{grants, erased.At()})
	}
	return s.awaited(room, s.registered.joinsOf(room, sessions, came), func() error {
		return s.gates.registrations.pass(c.Context(), room, func() error { return s.indexing.pass(sessions, memoryShare(), answer) })
	})
}

func (s *Server) grants(ctx context.Context, room string, sessions []report.Session) ([]grant, error) {
	if len(sessions) == 0 {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, writeWait)
	defer cancel()
	addresses, err := s.Rooms.Register(ctx, room, sessions)
	if err != nil {
		return nil, err
	}
	now, grants := s.Now(), make([]grant, len(addresses))
	for i, at := range addresses {
		grants[i] = grant{sessions[i].ID, s.Keys.Token(at, sessions[i].Participant, now)}
	}
	return grants, nil
}
