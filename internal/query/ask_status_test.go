package query_test

import (
	"context"
	"testing"

	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/query"
)

// heldRooms have a watermark that an outage holds at some time.
type heldRooms struct {
	query.Rooms
	query.Room
	watermark int64
}

func (h heldRooms) Open(ctx context.Context, id string) (_ query.Room, err error) {
	h.Room, err = h.Rooms.Open(ctx, id)
	return h, err
}

func (h heldRooms) Ask(ctx context.Context, q *scan.Question) (*scan.Answer, error) {
	answer, err := h.Room.Ask(ctx, q)
	if err == nil {
		answer.Watermark = h.watermark
	}
	return answer, err
}

func TestAQuestionBackIsProvisionalUntilTheWatermarkHasPassedItsTicket(t *testing.T) {
	rooms, written := roomsOf(t, "testdata/tickets/four-days"), mustTime(t, "2027-01-07T20:30").UnixMilli()
	for _, text := range []string{
		"My video keeps freezing. Anika Vestergaard",
		"Anika Vestergaard, room 5521, froze today at 18:05 or 19:05",
		"Anika Vestergaard, room 5521, today 03:05",
		"Peter Brandt, room 5521, 20:25",
	} {
		for watermark, want := range map[int64]bool{written - 60_000: true, written + 60_000: false} {
			_, err := query.New(peopleIn{heldRooms{Rooms: rooms, watermark: watermark}, rooms}, rooms.End).Ask(t.Context(), text, "", query.Options{At: written})
			if err == nil || apierr.From(err).Provisional != want {
				t.Errorf("%q should get a question whose being provisional is %v: %#v", text, want, err)
			}
		}
	}
}

type peopleIn struct {
	query.Rooms
	query.People
}

func TestNoReportOfTheLastMinutesSettlesAQuestionOnAnEarlierDay(t *testing.T) {
	rooms, written := roomsOf(t, "testdata/tickets/four-days"), mustTime(t, "2027-01-07T20:30").UnixMilli()
	service := query.New(peopleIn{heldRooms{Rooms: rooms, watermark: written - 10_000}, rooms}, rooms.End)
	if _, err := service.Ask(t.Context(), "Anika Vestergaard, room 5521, yesterday 03:05", "", query.Options{At: written}); err == nil || apierr.From(err).Provisional {
		t.Errorf("got %#v", err)
	}
}
