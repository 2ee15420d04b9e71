package httpapi

import (
	"context"
	"net/http"

	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/server/erasure"
)

// repeatErasures gives a node the audit logs for which it waits after a vouch, or the operator's word that they are lost.
func (s *Server) repeatErasures(w http.ResponseWriter, c *call) error {
	var body struct {
		Logs       *erasure.Statements `json:"logs"`
		NoErasures bool                `json:"no_erasures"`
	}
	release, err := s.rosters.decode(c.Request, maxBodyBytes, &body)
	defer release()
	if err != nil {
		return err
	}
	if hasLogs := body.Logs != nil; hasLogs == body.NoErasures {
		return apierr.New(apierr.Invalid, "give either logs or no_erasures")
	}
	if body.NoErasures {
		c.subject.Detail = "no_erasures"
	}
	ctx, cancel := context.WithTimeout(c.Context(), erasePersonWait)
	defer cancel()
	if err := s.Eraser.SettleVouches(ctx, body.Logs); err != nil {
		return err
	}
	return writeJSON(w, map[string]bool{"done": true})
}
