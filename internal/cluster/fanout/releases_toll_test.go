package fanout_test

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"golang.org/x/sync/errgroup"

	"example.com/freezeframe/internal/cluster/fanout"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/diagnosis/timeline"
	"example.com/freezeframe/internal/ingest"
	"example.com/freezeframe/internal/ingest/ingesttest"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/knownbug"
	"example.com/freezeframe/internal/lib/sleep"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/server/node"
	"example.com/freezeframe/internal/tools/launch"
	"example.com/freezeframe/report"
)

const talkSeconds = 100

// patiently repeats a call while it is refused, as it may be on a busy machine.
func patiently[T any](ctx context.Context, call func() (T, error)) (T, error) {
	for {
		got, err := call()
		if passing := apierr.Is(err, apierr.Unavailable) || apierr.Is(err, apierr.Overloaded); !passing || !sleep.For(ctx, 50*time.Millisecond) {
			return got, err
		}
	}
}

func noError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func loneNode(ctx context.Context, t *testing.T) (n *node.Node, config node.Config) {
	address, release, err := launch.Reserve(netip.MustParseAddrPort("127.0.0.1:0"))
	noError(t, err)
	t.Cleanup(release)
	config = node.Config{Dir: t.TempDir(), Address: address.String(), Peers: []string{address.String()}, Secrets: []string{"a secret for tests only"}, Shards: 2, LaneSize: 16}
	config.Founder = node.NewFounder(config.Dir)
	var starting errgroup.Group
	starting.Go(func() (err error) {
		n, err = node.Start(ctx, config)
		return err
	})
	_, err = patiently(ctx, func() (any, error) { return config.Founder.Found(ctx, "", nil) })
	noError(t, err)
	noError(t, starting.Wait())
	t.Cleanup(func() { noError(t, n.Close()) })
	return n, config
}

// talk saves a room in which u-0 speaks. Every other listener loses a third of the packets for 8 s.
func talk(ctx context.Context, t *testing.T, n *node.Node, people int, opened int64) {
	sessions := make([]report.Session, people)
	for i := range sessions {
		sessions[i] = report.Session{ID: fmt.Sprint("s-", i), Participant: fmt.Sprint("u-", i), JoinedAt: opened}
	}
	seats, err := patiently(ctx, func() ([]command.Address, error) { return n.Router.Registrar.Register(ctx, "talk", sessions) })
	noError(t, err)
	batcher := ingest.New(n.Route, ingest.Options{Timeout: time.Minute, AwaitOwners: n.Router.AwaitOwners})
	defer batcher.Close()
	var saving errgroup.Group
	saving.SetLimit(32)
	for i, seat := range seats {
		saving.Go(func() error {
			_, err := patiently(ctx, func() (any, error) {
				_, _, err := ingesttest.Save(ctx, batcher, seat, talkReports(i, opened))
				return nil, err
			})
			return err
		})
	}
	noError(t, saving.Wait())
}

func talkReports(person int, opened int64) (all []report.Report) {
	for seq := range talkSeconds {
		end, lost := opened+int64(seq+1)*1000, 0
		if person%2 == 1 && seq >= 40 && seq < 48 {
			lost = 18
		}
		r := report.Report{Seq: int64(seq), T: end, Relay: "fra-3", RTT: report.N(30 + seq/3%2), Clock: []report.Exchange{{Sent: end - 500, Server: end - 490, Received: end - 480}}}
		if person == 0 {
			r.Sent = []report.Sent{{Track: "mic", Kind: report.Audio, Packets: report.N(50), Lost: report.N(0), Kbps: report.N(32)}}
		} else {
			r.Received = []report.Received{{
				Track: "mic", From: "u-0", Kind: report.Audio, Packets: report.N(50 - lost), Lost: report.N(lost), ConcealedMs: report.N(20 * lost), SilentConcealedMs: report.N(0),
			}}
		}
		all = append(all, r)
	}
	return all
}

// midUpgrade has a room, a gateway that knows its node to be upgraded, and one that takes that for a node of the release before.
type midUpgrade struct {
	knowing, doubting *fanout.Router
	span              clock.Span
}

func newMidUpgrade(ctx context.Context, t *testing.T, people int) *midUpgrade {
	n, config := loneNode(ctx, t)
	opened := time.Now().Add(-10 * time.Minute).Truncate(time.Second).UnixMilli()
	talk(ctx, t, n, people, opened)
	edge, err := node.Connect(ctx, node.Config{Peers: config.Peers, Secrets: config.Secrets})
	noError(t, err)
	t.Cleanup(func() { noError(t, edge.Close()) })
	edge.Router.SeeOnlyOldNodes()
	return &midUpgrade{n.Router, edge.Router, clock.Span{From: opened, To: opened + talkSeconds*1000}}
}

func (u *midUpgrade) summary(ctx context.Context, t *testing.T, at *fanout.Router) *timeline.Summary {
	summary, err := patiently(ctx, func() (*timeline.Summary, error) {
		summary, err := query.New(at, time.Now).Summary(ctx, "talk", u.span)
		if err == nil && summary.OtherRoomsMissing { // A provisional one does not wait for a slow shard.
			return nil, apierr.New(apierr.Unavailable, "the other rooms did not come in time")
		}
		return summary, err
	})
	noError(t, err)
	return summary
}

func withPatience(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	t.Cleanup(cancel)
	return ctx
}

func TestATollIsExactWhileAShardHasNoUpgradedCopy(t *testing.T) {
	t.Parallel()
	ctx := withPatience(t)
	u := newMidUpgrade(ctx, t, 40)
	want, got := u.summary(ctx, t, u.knowing), u.summary(ctx, t, u.doubting)
	got.Status, got.Watermark = want.Status, want.Watermark // which move with the time
	if diff := cmp.Diff(want, got); diff != "" || want.LostMs == 0 || want.Estimated {
		t.Errorf("the summary is %+v, and differs by %s", want, diff)
	}
}

// tooLargeToFetch has just too many reports.
const tooLargeToFetch = fanout.MostFetchedReports/talkSeconds + 1

func TestNobodyIsListedAsHitByAnOldLane(t *testing.T) {
	t.Parallel()
	ctx := withPatience(t)
	u := newMidUpgrade(ctx, t, tooLargeToFetch)
	room, err := u.doubting.Open(ctx, "talk")
	noError(t, err)
	for {
		_, err = room.Ask(ctx, &scan.Question{Toll: &timeline.TollQuestion{Span: u.span, Victims: true}})
		if errors.Is(err, fanout.ErrNoExactToll) {
			return
		}
		if err == nil || !sleep.For(ctx, 50*time.Millisecond) {
			t.Fatalf("the question is not refused for the upgrade: %v", err)
		}
	}
}

func TestALargeRoomsSummaryIsExactWhileAShardHasNoUpgradedCopy(t *testing.T) {
	t.Parallel()
	if knownbug.Expect(t, "is an estimate") {
		return
	}
	ctx := withPatience(t)
	if u := newMidUpgrade(ctx, t, tooLargeToFetch); u.summary(ctx, t, u.doubting).Estimated && !u.summary(ctx, t, u.knowing).Estimated {
		t.Error("the summary is an estimate")
	}
}
