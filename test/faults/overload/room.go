package overload

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/freezeframe/report"
	"example.com/freezeframe/test/faults/stream"
)

// room is a room in the past, whose clients can therefore report as fast as they like.
type room struct {
	*trial
	id    string
	start int64
	// idle holds the clients that have no request in flight.
	idle chan *client
}

type client struct {
	token string
	seat  int
	next  int64
	// sent is past the last seq that it has streamed, acknowledged or not.
	sent   int64
	stream stream.Stream
}

func (t *trial) open(ctx context.Context, id string, size int, start time.Time) (*room, error) {
	r := &room{t, id, start.UnixMilli(), make(chan *client, size)}
	sessions := make([]report.Session, size)
	for seat := range sessions {
		sessions[seat] = report.Session{ID: fmt.Sprint("s-", seat), Participant: fmt.Sprint("u-", seat), Role: report.Viewer, JoinedAt: r.start}
	}
	sessions[0].Role = report.Host
	body, err := json.Marshal(map[string]any{"sessions": sessions})
	if err != nil {
		return nil, err
	}
	status, body := t.call(ctx, t.cluster.Keys["backend"], "/v1/rooms/"+id+"/sessions", body)
	var answer struct{ Sessions []struct{ Token string } }
	if err := json.Unmarshal(body, &answer); err != nil || status != http.StatusOK {
		return nil, fmt.Errorf("register %s: %d %.200s", id, status, body)
	}
	for seat, s := range answer.Sessions {
		r.idle <- &client{token: s.Token, seat: seat}
	}
	return r, nil
}

// The host's picture freezes for everyone for 3 s in every 30, so that a verdict has to ask all the witnesses.
const (
	hostTracks = `"sent":[{"track":"cam","kind":"video","packets":200,"lost":%d,"frames":30,"kbps":1800}],"uplink_kbps":%d`
	seenTracks = `"received":[{"track":"cam","from":"u-0","kind":"video","packets":200,"lost":%d,"frames_decoded":%d},` +
		`{"track":"mic","from":"u-0","kind":"audio","packets":50,"lost":0,"concealed_ms":0}]`
)

// post returns a request in which the next idle client sends its next reports.
func (r *room) post(count int64) request {
	return func(ctx context.Context) (int, []byte) {
		c := <-r.idle
		defer func() { r.idle <- c }()
		body := append(make([]byte, 0, count*400), `{"reports":[`...)
		for seq := c.next; seq < c.next+count; seq++ {
			t, lost, frames := r.start+(seq+1)*1000, 0, 30
			if seq%30/3 == 5 {
				lost, frames = 150, 0
			}
			body = fmt.Appendf(body, `{"seq":%d,"t":%d,"clock":[{"sent":%d,"server":%d,"received":%d}],"relay":"r-%d",`, seq, t, t-30, t-20, t-10, c.seat%4)
			if c.seat == 0 {
				body = fmt.Appendf(body, hostTracks+"},", lost, 1850)
			} else {
				body = fmt.Appendf(body, seenTracks+"},", lost, frames)
			}
		}
		status, answer := r.call(ctx, c.token, "/v1/reports", append(body[:len(body)-1], "]}"...))
		if status == http.StatusOK {
			c.next += count
		}
		return status, answer
	}
}

// fill has every client send its first reports.
func (r *room) fill(ctx context.Context, seconds int64) error {
	var posts errgroup.Group
	posts.SetLimit(min(cap(r.idle), 32))
	for range cap(r.idle) {
		posts.Go(func() error {
			if status, body := r.post(seconds)(ctx); status != http.StatusOK {
				return fmt.Errorf("fill %s: %d %s", r.id, status, body)
			}
			return nil
		})
	}
	return posts.Wait()
}

// ticket asks about anyone's first minute, in a span that no cache has seen.
func (r *room) ticket(ctx context.Context) (int, []byte) {
	from := r.start + rand.Int64N(10_000)
	return r.call(ctx, r.cluster.Keys["agent"], fmt.Sprintf("/v1/rooms/%s/verdict?participant=u-%d&from=%d&to=%d", r.id, rand.IntN(cap(r.idle)), from, from+50_000), nil)
}

func (r *room) export(ctx context.Context) (int, []byte) {
	return r.call(ctx, r.cluster.Keys["agent"], "/v1/rooms/"+r.id+"/recording", nil)
}
