package httpapi

import (
	"context"
	"io"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lib/apierr"
)

// exporter returns what writes the recording that a call asks for: the room, the evidence from other rooms, or both.
func (s *Server) exporter(c *call) (func(ctx context.Context, room string, span clock.Span, out io.Writer) error, error) {
	evidence := c.param("evidence")
	switch evidence {
	case "":
		return s.Rooms.Export, nil
	case "relays", "only":
	default:
		return nil, apierr.New(apierr.Invalid, "evidence must be relays, only, or absent")
	}
	return func(ctx context.Context, room string, span clock.Span, out io.Writer) error {
		return s.service.ExportEvidence(ctx, room, func(scanned io.Writer) error {
			if evidence == "relays" {
				scanned = io.MultiWriter(out, scanned)
			}
			return s.Rooms.Export(ctx, room, span, scanned)
		}, out)
	}, nil
}
