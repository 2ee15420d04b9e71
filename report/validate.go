package report

import (
	"errors"
	"fmt"
	"unicode/utf8"
)

var errFlag = errors.New("a flag has an unknown value")

// CheckID says why id cannot be used for the named field, if it cannot.
func CheckID(field, id string) error {
	if id == "" {
		return fmt.Errorf("%s is required", field)
	}
	return checkText(field, id, MaxIDBytes)
}

func checkText(field, text string, limit int) error {
	if len(text) > limit {
		return fmt.Errorf("%s has %d bytes; the limit is %d", field, len(text), limit)
	}
	if !utf8.ValidString(text) {
		return fmt.Errorf("%s is not UTF-8", field)
	}
	return nil
}

// validTime also tests several times at once, joined with |, as MaxTime is a power of two.
func validTime(ms int64) bool { return uint64(ms) < MaxTime }

// Validate says what is wrong with the session, if anything.
func (s *Session) Validate() error {
	if err := errors.Join(CheckID("session", s.ID), CheckID("participant", s.Participant), checkText("name", s.Name, MaxNameBytes), s.Tags.validate(),
		checkText("left_reason", s.LeftReason, MaxIDBytes)); err != nil {
		return err
	}
	switch {
	case s.Role != "" && s.Role != Host && s.Role != Speaker && s.Role != Viewer:
		return errors.New("role must be one of host, speaker, viewer")
	case !validTime(s.JoinedAt) || !validTime(s.LeftAt):
		return errors.New("joined_at and left_at must be Unix milliseconds")
	case s.LeftAt != 0 && s.LeftAt < s.JoinedAt:
		return errors.New("left_at is before joined_at")
	}
	return nil
}

// Validate says what is wrong with the range, if anything.
func (r SeqRange) Validate() error {
	if r.First() < 0 || r.First() > r.Last() || r.Last() > MaxSeq {
		return fmt.Errorf("must be [first, last] with 0 <= first <= last <= %d", MaxSeq)
	}
	return nil
}

// Validate says what is wrong with the report, if anything. It checks form
// only: odd counts are real browsers' quirks, and are the rules' business.
func (r *Report) Validate() error {
	if err := checkHead(r.Seq, r.T, r.Dur, r.Clock); err != nil {
		return err
	}
	if max(r.Hidden, r.Last) > True {
		return errFlag
	}
	valid := r.Dur.valid()
	r.eachNumber(func(n *Num) { valid = valid && n.valid() })
	if !valid {
		return fmt.Errorf("every count and gauge must be made with N or Thousandths, from -%d to %[1]d", int64(MaxNum))
	}
	return r.checkShape()
}

func checkHead(seq, t int64, dur Num, clock []Exchange) error {
	switch {
	case seq < 0 || seq > MaxSeq:
		return fmt.Errorf("seq is required, from 0 to %d", MaxSeq)
	case !validTime(t):
		return errors.New("t is required, in Unix milliseconds")
	case dur.Thousandths() < 0 || dur.Int() > MaxDur:
		return fmt.Errorf("dur must be from 0 to %d ms", MaxDur)
	case len(clock) > MaxExchanges:
		return fmt.Errorf("clock has %d exchanges; the limit is %d", len(clock), MaxExchanges)
	}
	for i, e := range clock {
		if !validTime(e.Sent|e.Received|e.Server) || e.Server == 0 {
			return fmt.Errorf("clock[%d] needs sent, server and received, in Unix milliseconds", i)
		}
	}
	return nil
}

func (r *Report) checkShape() error {
	if err := checkText("relay", r.Relay, MaxIDBytes); err != nil {
		return err
	}
	if r.Connection > Failed {
		return errors.New("connection has an unknown value")
	}
	if len(r.Sent) > MaxTracks || len(r.Received) > MaxTracks {
		return fmt.Errorf("sent and received may each list up to %d tracks", MaxTracks)
	}
	for i := range r.Sent {
		s := &r.Sent[i]
		if err := checkTrack(s.Track, s.Kind, max(s.Muted, s.WasMuted, s.SourceFailed), s.Limited); err != nil {
			return fmt.Errorf("sent[%d]: %w", i, err)
		}
	}
	for i := range r.Received {
		t := &r.Received[i]
		if err := errors.Join(checkTrack(t.Track, t.Kind, max(t.Paused, t.WasPaused, t.Unplayed, t.SenderMuted), 0), CheckID("from", t.From)); err != nil {
			return fmt.Errorf("received[%d]: %w", i, err)
		}
	}
	return nil
}

func checkTrack(track string, kind Kind, flag Flag, limit Limit) error {
	if kind < Audio || kind > Screen {
		return errors.New("kind is required: audio, video or screen")
	}
	if flag > True || limit > LimitOther {
		return errFlag
	}
	return CheckID("track", track)
}
