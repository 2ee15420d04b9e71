package httpapi

import (
	"cmp"
	"context"
	"encoding/base64"
	"net/http"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/cborenc"
	"example.com/freezeframe/report"
)

type roomSession struct {
	Room string `json:"room"`
	report.Session
	// LastSeen is when it left or, if it never said so, when its last report ends.
	LastSeen int64 `json:"last_seen"`
}

func (s *Server) sessionsOfPerson(w http.ResponseWriter, c *call) error {
	participant, badParticipant := c.participant()
	span, badSpan := c.openSpan()
	if err := cmp.Or(badParticipant, badSpan); err != nil {
		return err
	}
	q := scan.StaysQuestion{Participant: participant, Span: span}
	if next := c.param("next"); next != "" {
		cursor, err := base64.RawURLEncoding.DecodeString(next)
		if err != nil || cborenc.Unmarshal(cursor, &q.After) != nil {
			return apierr.New(apierr.Invalid, "next must be that of an earlier page")
		}
	}
	ctx, cancel := context.WithTimeout(c.Context(), longWait)
	defer cancel()
	return s.gates.timelines.pass(ctx, participant, func() error {
		stays, err := s.service.Stays(ctx, q)
		if err == nil && len(stays.List) == 0 {
			err = s.checkKnown(ctx, participant)
		}
		if err != nil {
			return err
		}
		var page struct {
			Sessions []roomSession `json:"sessions"`
			Next     string        `json:"next,omitzero"`
		}
		for _, stay := range stays.List {
			page.Sessions = append(page.Sessions, roomSession{stay.Room, stay.Session(), stay.Member.To})
		}
		if stays.More {
			page.Next = base64.RawURLEncoding.EncodeToString(cborenc.Marshal(stays.List[len(stays.List)-1].Key()))
		}
		return writeJSON(w, &page)
	})
}

// checkKnown tells a person who was in no room during a span from one who never was.
func (s *Server) checkKnown(ctx context.Context, participant string) error {
	ever, err := s.service.Stays(ctx, scan.StaysQuestion{Participant: participant, Span: clock.Always, Limit: 1})
	if err == nil && len(ever.List) == 0 {
		return unknownPerson(participant)
	}
	return err
}

func unknownPerson(participant string) error {
	return apierr.New(apierr.UnknownParticipant, "No room has a participant %q.", participant)
}
