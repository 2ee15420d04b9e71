// Package apierr holds the errors that a caller of Freezeframe can act on.
// They keep their code and message between nodes, and out to the API.
package apierr

import (
	"errors"
	"fmt"
)

// Code says what kind of refusal an Error is. It is the API's error code.
type Code string

// The codes, with the HTTP status of each.
const (
	Invalid            Code = "invalid"             // 400
	Unauthorized       Code = "unauthorized"        // 401
	Forbidden          Code = "forbidden"           // 403
	UnknownRoom        Code = "unknown_room"        // 404
	UnknownParticipant Code = "unknown_participant" // 404
	NotFound           Code = "not_found"           // 404
	Expired            Code = "expired"             // 404
	Ambiguous          Code = "ambiguous"           // 409
	Conflict           Code = "conflict"            // 409
	SessionReused      Code = "session_reused"      // 409
	TooLarge           Code = "too_large"           // 413
	Overloaded         Code = "overloaded"          // 429
	RateLimited        Code = "rate_limited"        // 429
	Unavailable        Code = "unavailable"         // 503
	Internal           Code = "internal"            // 500
)

// Candidate is a person whom a ticket may mean.
type Candidate struct {
	Participant string `json:"participant"`
	Name        string `json:"name,omitzero"`
	Role        string `json:"role,omitzero"`
	// LastSeen, in Unix ms, is the end of their latest stay that the ticket's search met. Room is that stay's, if the ticket names none.
	LastSeen int64  `json:"last_seen,omitzero"`
	Room     string `json:"room,omitzero"`
}

// Choice is one thing that a ticket may mean, in the terms of an exact question.
type Choice struct {
	Text        string `json:"text"`
	Room        string `json:"room"`
	Participant string `json:"participant"`
	From        int64  `json:"from"`
	To          int64  `json:"to"`
	// Complaint has the ticket's, with commas between several.
	Complaint string `json:"complaint,omitzero"`
	// Episode is the one that the person had then. Clear says that they had none, and that this is final.
	Episode *Episode `json:"episode,omitzero"`
	Clear   bool     `json:"clear,omitzero"`
}

// Line returns the choice in words, with whether it has an episode. It can be asked as a ticket.
func (c *Choice) Line() string {
	if c.Episode != nil {
		return c.Text + ", had trouble"
	}
	return c.Text
}

// Episode is when a person lost picture or speech. It has a side if it was judged.
type Episode struct {
	Start int64  `json:"start"`
	End   int64  `json:"end"`
	Side  string `json:"side,omitzero"`
}

// Error is a refusal with its reason, in words fit for the caller.
type Error struct {
	Code    Code   `json:"code"`
	Message string `json:"message"`
	// Candidates are the people that an ambiguous name fits, and Suggestions the near misses of an unknown one.
	Candidates  []Candidate `json:"candidates,omitzero"`
	Suggestions []Candidate `json:"suggestions,omitzero"`
	// Choices are the rooms and times that a ticket may mean.
	Choices []Choice `json:"choices,omitzero"`
	// Room is set if a ticket is no more than that room's id.
	Room string `json:"room,omitzero"`
	// Provisional says that a question back may change, as reports on a time that the ticket may mean can still come.
	Provisional bool `json:"provisional,omitzero"`
	// Unfinished says that a long job has got further, and that the same request goes on from there.
	Unfinished bool `json:"unfinished,omitzero"`
	// Found is whom the refusal tells of. It passes between nodes for the audit log, and is no part of the answer.
	Found Subject `json:"-" cbor:"found,omitzero"`
}

func (e *Error) Error() string { return e.Message }

// New returns a refusal.
func New(code Code, format string, args ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, args...)}
}

// From returns the refusal that err is or wraps. Any other error becomes Internal.
func From(err error) *Error {
	if e, ok := errors.AsType[*Error](err); ok {
		return e
	}
	return &Error{Code: Internal, Message: err.Error()}
}

// Is reports whether err is a refusal with the code.
func Is(err error, code Code) bool { return err != nil && From(err).Code == code }
