package httpapi

import (
	"context"
	"net/http"

	"example.com/freezeframe/internal/cluster/shard"
	"example.com/freezeframe/internal/lib/apierr"
)

// recordUnfound audits an erasure that has ended with the error, if that says that it found nothing: an older backup may have what it names.
// It returns the error to answer with.
func (s *Server) recordUnfound(c *call, err error) error {
	if !apierr.Is(err, apierr.UnknownRoom) && !apierr.Is(err, apierr.UnknownParticipant) || c.param("repeats") != "" {
		return err
	}
	e := c.subject
	e.Outcome, e.RoomHash, e.ParticipantHash = string(reason(err).Code), shard.HashOf(e.Room).String(), shard.HashOf(e.Participant).String()
	if c.recorded = true; s.record(c, e) {
		return apierr.New(apierr.Unavailable, "there is nothing to erase, but the audit log cannot be written, and an older backup may have it; "+eraseElsewhere)
	}
	return err
}

// eraseHashed repeats such an erasure.
func (s *Server) eraseHashed(w http.ResponseWriter, c *call) error {
	repeats, err := c.repeats()
	if err != nil {
		return err
	}
	room, roomOK := shard.ParseHash(c.param("room_hash"))
	participant, participantOK := shard.ParseHash(c.param("participant_hash"))
	hashes, none := shard.Hashes{Room: room, Participant: participant}, shard.Hash{}
	if !roomOK || !participantOK || hashes == (shard.Hashes{}) || repeats == 0 {
		return apierr.New(apierr.Invalid, "give repeats, and the room_hash, the participant_hash or both, as an audit entry has them")
	}
	var found shard.Identified
	ctx, cancel := context.WithTimeout(c.Context(), erasePersonWait)
	defer cancel()
	err = s.gates.upkeep.pass(ctx, "change", func() (err error) {
		found, err = s.Rooms.Identify(ctx, hashes, repeats)
		return err
	})
	switch c.subject.Room, c.subject.Participant = found.Room, found.Participant; {
	case err != nil:
		c.subject.Room, c.subject.Participant = "", ""
		return err
	case room != none && found.Room == "":
		return apierr.New(apierr.UnknownRoom, "no room from before that time has an id with that hash")
	case participant != none && found.Participant == "":
		return s.change(w, c, func(ctx context.Context) error { return s.eraseQuotes(ctx, c, hashes, &found, repeats) })
	case room == none:
		return s.eraseEverywhere(w, c, found.Participant)
	}
	return s.eraseIn(w, c, found.Room, found.Participant)
}

// eraseQuotes is for a participant of whom notes are all that can be left.
func (s *Server) eraseQuotes(ctx context.Context, c *call, hashes shard.Hashes, found *shard.Identified, repeats int64) error {
	quoted := false
	for _, quoting := range found.Quoting {
		if quoting.From > repeats || found.Room != "" && quoting.Room != found.Room {
			continue
		}
		if err := s.Rooms.EraseQuotesAgain(ctx, quoting.Room, hashes.Participant, repeats); err != nil {
			return err
		}
		quoted = true
	}
	if !quoted {
		return apierr.New(apierr.UnknownParticipant, "no participant's id has that hash")
	}
	c.subject.RoomHash, c.subject.ParticipantHash = hashes.Room.String(), hashes.Participant.String()
	// Release 3.0.0 would repeat an entry with no participant as the erasure of its room.
	c.subject.Participant = c.subject.ParticipantHash
	return s.recordErasure(c)
}
