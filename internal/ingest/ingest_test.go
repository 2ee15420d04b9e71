package ingest_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/ingest"
	"example.com/freezeframe/internal/ingest/ingesttest"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/bubble"
	"example.com/freezeframe/report"
)

var (
	anna    = command.Address{Shard: 1, Lane: 7, Slot: 3, Check: 99}
	reports = ingesttest.Reports
)

type rig struct {
	*testing.T
	*ingest.Batcher
	shards *ingesttest.Shards
}

// run gives the test a clock that moves only while everything waits.
func run(t *testing.T, opt ingest.Options, test func(r rig)) {
	bubble.Test(t, func(t *testing.T) {
		shards := new(ingesttest.Shards)
		b := ingest.New(shards, opt)
		defer b.Close()
		test(rig{t, b, shards})
	})
}

func (r rig) save(at command.Address, list []report.Report) error {
	_, _, err := ingesttest.Save(r.Context(), r.Batcher, at, list)
	return err
}

func (r rig) want(err error, code apierr.Code) {
	r.Helper()
	if code == "" && err != nil || code != "" && !apierr.Is(err, code) {
		r.Fatalf("got error %v, want code %q", err, code)
	}
}

func (r rig) wantSaved(at command.Address, want []report.Report) {
	r.Helper()
	if got, _ := r.shards.Saved(at); !cmp.Equal(want, got) {
		r.Fatalf("saved reports differ:\n%s", cmp.Diff(want, got))
	}
}

// wantRefusing checks the shards that would now be told that their clients are kept waiting.
func (r rig) wantRefusing(shards ...uint32) {
	r.Helper()
	if got := r.Refusing(); !slices.Equal(got, shards) {
		r.Fatalf("refusing for %v, want %v", got, shards)
	}
}

func (r rig) open(at command.Address) *ingest.Stream {
	s, err := r.Open(at, func() {})
	r.want(err, "")
	r.Cleanup(s.Close)
	return s
}

func toRun(list []report.Report) ingest.Run {
	layout, err := ingest.ParseLayout(report.AppendLayout(nil, &list[0]))
	if err != nil {
		panic(err)
	}
	run := ingest.Run{Layout: layout}
	var row report.Row
	for i := range list {
		row.Set(&list[i])
		run.Add(row.Append(nil), &row.Head)
	}
	return run
}

func TestSavePutsARequestInOneEntryWithoutLingering(t *testing.T) {
	run(t, ingest.Options{Linger: time.Hour}, func(r rig) {
		want := slices.Concat(reports("a", 0, 2), reports("b", 2, 2), reports("a", 4, 1))
		sent := slices.Concat(want[3:], want[:3], reports("changed", 1, 1))
		start := time.Now()
		saved, duplicate, err := ingesttest.Save(r.Context(), r.Batcher, anna, sent, report.SeqRange{5, 9})
		entries, _ := r.shards.Counts()
		if saved != 5 || duplicate != 1 || err != nil || entries != 1 || time.Since(start) != 0 {
			r.Fatalf("%d saved, %d duplicate, %d entries, after %v: %v", saved, duplicate, entries, time.Since(start), err)
		}
		r.wantSaved(anna, want)
		if _, dropped := r.shards.Saved(anna); !slices.Equal(dropped, []report.SeqRange{{5, 9}}) {
			r.Errorf("dropped %v", dropped)
		}
		saved, duplicate, _ = ingesttest.Save(r.Context(), r.Batcher, anna, sent)
		if saved != 0 || duplicate != 6 {
			r.Errorf("again: %d saved, %d duplicate", saved, duplicate)
		}
	})
}

func TestSaveRefuses(t *testing.T) {
	run(t, ingest.Options{ShardBytes: 4096}, func(r rig) {
		if post := ingest.NewPost(); post.Add(&report.Report{Seq: -1}) == nil || post.Drop(report.SeqRange{9, 5}) == nil || post.Len() != 0 {
			r.Error("a post took an invalid item")
		}
		r.want(r.save(anna, reports("a", 0, 1000)), apierr.TooLarge)
		r.want(r.save(command.Address{Lane: ingesttest.ErasedLane}, reports("a", 0, 1)), apierr.UnknownRoom)
		past := r.save(command.Address{Lane: ingesttest.PastLane}, reports("a", 7, 8))
		r.want(past, apierr.Invalid)
		if !strings.Contains(fmt.Sprint(past), "seq 7 ends before 2027-01-04T20:12:00Z") {
			r.Errorf("a report that cannot be kept gets %v", past)
		}
		r.Close()
		r.want(r.save(anna, reports("a", 0, 1)), apierr.Unavailable)
		r.wantSaved(anna, nil)
	})
}

func TestStreamsShareEntriesAndSendALayoutOnce(t *testing.T) {
	run(t, ingest.Options{Linger: time.Second}, func(r rig) {
		var streams []*ingest.Stream
		for slot := range uint32(100) {
			streams = append(streams, r.open(command.Address{Slot: slot}))
		}
		time.Sleep(time.Second / 2)
		for seq := range 3 {
			for _, s := range streams {
				s.Add(time.Now(), toRun(reports("a", seq, 1)))
			}
			time.Sleep(time.Second)
		}
		if entries, layouts := r.shards.Counts(); entries != 3 || layouts != 100 || streams[99].Progress() != (ingest.Progress{Accepted: 3}) {
			r.Errorf("%d entries, %d layouts, progress %+v", entries, layouts, streams[99].Progress())
		}
	})
}

func TestPatientPostsShareEntriesOnlyUnderLoad(t *testing.T) {
	for name, c := range map[string]struct {
		gap, longestWait time.Duration
		mostEntries      int
	}{
		"quiet": {gap: 5 * time.Millisecond, longestWait: 0, mostEntries: 3000},
		"busy":  {gap: time.Millisecond, longestWait: 100 * time.Millisecond, mostEntries: 150},
	} {
		run(t, ingest.Options{Linger: time.Hour}, func(r rig) {
			var posts sync.WaitGroup
			for i := range 3000 {
				posts.Go(func() {
					post, start := ingest.NewPost(), time.Now()
					post.Patient = true
					err := post.Add(&reports("a", i/1000, 1)[0])
					saved, _, saveErr := r.Save(r.Context(), command.Address{Shard: uint32(i % 4), Slot: uint32(i % 1000)}, post)
					err = errors.Join(err, saveErr)
					if err != nil || saved != 1 || time.Since(start) > c.longestWait {
						r.Errorf("%s: %d saved after %v: %v", name, saved, time.Since(start), err)
					}
				})
				time.Sleep(c.gap)
			}
			start := time.Now()
			r.want(r.save(anna, reports("a", 0, 1)), "")
			if time.Since(start) != 0 {
				r.Errorf("%s: a post that is not patient waited for %v", name, time.Since(start))
			}
			posts.Wait()
			if entries, layouts := r.shards.Counts(); entries-1 > c.mostEntries || layouts != 1001 || r.shards.Urgent.Load() != 1 {
				r.Errorf("%s: %d entries, %d of them urgent, and %d layouts", name, entries, r.shards.Urgent.Load(), layouts)
			}
		})
	}
}

func TestManyStreamsThatAwaitAcksShareTheNextRound(t *testing.T) {
	run(t, ingest.Options{Linger: time.Minute}, func(r rig) {
		send := func(slot uint32, count int) *ingest.Stream {
			s := r.open(command.Address{Slot: slot})
			s.Add(time.Now(), toRun(reports("a", 0, count)))
			s.Await()
			time.Sleep(time.Millisecond)
			return s
		}
		if first := send(0, 1); first.Progress().Accepted != 1 {
			r.Fatal("a lone stream waited for the round")
		}
		var last *ingest.Stream
		for slot := range uint32(1000) {
			last = send(1+slot, 1)
		}
		if entries, _ := r.shards.Counts(); entries > 250 {
			r.Errorf("%d entries for 1,000 streams", entries)
		}
		time.Sleep(time.Minute)
		if last.Progress().Accepted != 1 {
			r.Error("the round left a report behind")
		}
		for slot := range uint32(300) {
			send(2000+slot, 1)
		}
		if backlog := send(3000, 256); backlog.Progress().Accepted != 256 {
			r.Error("a backlog waited for the round")
		}
		r.want(r.save(anna, reports("a", 0, 1)), "")
	})
}

func TestALayoutThatAnotherConnectionReplacedIsSentAgain(t *testing.T) {
	for _, sameGateway := range []bool{true, false} {
		run(t, ingest.Options{}, func(r rig) {
			s, other := r.open(anna), r
			if !sameGateway {
				other.Batcher = ingest.New(r.shards, ingest.Options{})
				defer other.Close()
			}
			s.Add(time.Now(), toRun(reports("a", 0, 1)))
			if !sameGateway {
				time.Sleep(time.Second)
			}
			r.want(other.save(anna, reports("b", 1, 1)), "")
			s.Add(time.Now(), toRun(reports("a", 2, 1)))
			s.Add(time.Now(), toRun(reports("a", 3, 1)))
			time.Sleep(time.Second)
			r.wantSaved(anna, slices.Concat(reports("a", 0, 1), reports("b", 1, 1), reports("a", 2, 2)))
			if got := s.Progress(); got != (ingest.Progress{Accepted: 3}) {
				r.Errorf("same front %v: progress %+v", sameGateway, got)
			}
		})
	}
}

func TestNothingIsAcceptedUntilTheShardAnswers(t *testing.T) {
	run(t, ingest.Options{}, func(r rig) {
		r.shards.Hold()
		s := r.open(anna)
		s.Add(time.Now(), toRun(reports("a", 0, 2)))
		time.Sleep(2 * time.Second)
		s.Add(time.Now(), toRun(reports("a", 2, 1)))
		if got := s.Progress(); got != (ingest.Progress{Pending: 3}) {
			r.Fatalf("progress %+v", got)
		}
		r.wantRefusing(anna.Shard)
		time.Sleep(4 * time.Second)
		got := s.Progress()
		r.want(got.Refusal, apierr.Unavailable)
		if got.Accepted != 0 || s.Add(time.Now(), toRun(reports("a", 3, 1))) {
			r.Fatalf("the stream went on after a failure: %+v", got)
		}
		r.wantRefusing(anna.Shard)
		r.shards.Before(nil)
		r.want(r.save(anna, reports("a", 0, 4)), "")
		r.wantRefusing()
		s.NoteOverload()
		r.wantRefusing(anna.Shard)
	})
}

func TestAnEntryOutlastsABriefOverload(t *testing.T) {
	run(t, ingest.Options{}, func(r rig) {
		until := time.Now().Add(time.Second)
		r.shards.Before(func(context.Context, uint32) error {
			if time.Now().Before(until) {
				return apierr.New(apierr.Overloaded, "busy")
			}
			return nil
		})
		r.want(r.save(anna, reports("a", 0, 1)), "")
		r.wantRefusing(anna.Shard)
		until = until.Add(time.Hour)
		r.want(r.save(anna, reports("a", 1, 1)), apierr.Overloaded)
		time.Sleep(10 * time.Second)
		r.wantRefusing()
	})
}

func TestARunawayIsLimitedAndAReplayIsNot(t *testing.T) {
	run(t, ingest.Options{}, func(r rig) {
		sent, err := 0, error(nil)
		for ; err == nil && sent < 1_000_000; sent += 1000 {
			err = r.save(anna, reports("a", sent, 1000))
		}
		r.want(err, apierr.RateLimited)
		if sent < 10*3600 {
			r.Errorf("limited after %d reports", sent)
		}
		r.wantRefusing()
		r.want(r.save(command.Address{Shard: anna.Shard, Lane: anna.Lane}, reports("a", 0, 1000)), "")
		time.Sleep(time.Second)
		r.want(r.save(anna, reports("a", sent, 10)), "")
	})
}

func TestWideReportsCountByTheirTracks(t *testing.T) {
	run(t, ingest.Options{}, func(r rig) {
		wide := reports("a", 0, 1000)
		for i := range wide {
			wide[i].Received = slices.Repeat(wide[i].Received[:1], report.MaxTracks)
		}
		r.want(r.save(anna, wide), "")
		r.want(r.save(anna, wide), apierr.RateLimited)
	})
}

func TestOneSessionCannotOverloadAQueue(t *testing.T) {
	run(t, ingest.Options{}, func(r rig) {
		r.shards.Hold()
		wide := reports("a", 0, 1000)
		for i := range wide {
			wide[i].Received = slices.Repeat(wide[i].Received, 200)
		}
		run, s := toRun(wide), r.open(anna)
		for s.Add(time.Now(), run) {
		}
		r.want(r.save(anna, wide), apierr.RateLimited)
		r.wantRefusing()
	})
}

func TestCloseRefusesWhatIsPending(t *testing.T) {
	run(t, ingest.Options{}, func(r rig) {
		r.shards.Hold()
		time.AfterFunc(time.Second, r.Close)
		r.want(r.save(anna, reports("a", 0, 1)), apierr.Unavailable)
	})
}

// Keynote lanes on two shards offer several times what those can save.
func TestOverloadKeepsTheShardsBusyAndSparesSmallRooms(t *testing.T) {
	const limit, commit, seconds = 256 << 10, 200 * time.Millisecond, 4
	run(t, ingest.Options{MaxBytes: limit, ShardBytes: limit}, func(r rig) {
		r.shards.Before(func(context.Context, uint32) error { time.Sleep(commit); return nil })
		heavy := toRun(reports("a", 0, 100))
		var streams []*ingest.Stream
		var refused atomic.Int64
		var small sync.WaitGroup
		for tick := range uint32(seconds * 100) {
			pending := 0
			for i := range uint32(20) {
				s := r.open(command.Address{Shard: i % 2, Lane: uint64(i % 6), Slot: tick*20 + i})
				if s.Add(time.Now(), heavy) {
					streams = append(streams, s)
				} else if apierr.Is(s.Progress().Refusal, apierr.Overloaded) {
					refused.Add(1)
				}
			}
			for _, s := range streams {
				pending += s.Progress().Pending
			}
			if held := pending * len(heavy.Rows) / heavy.Count; held > limit {
				r.Fatalf("%d bytes are held", held)
			}
			small.Go(func() {
				if err := r.save(command.Address{Shard: tick % 4, Lane: 10 + uint64(tick%300)}, reports("a", int(tick), 1)); err != nil {
					r.Errorf("a small room was refused: %v", err)
				}
			})
			time.Sleep(10 * time.Millisecond)
		}
		r.wantRefusing(0, 1)
		small.Wait()
		// A heavy shard's share is a third of the limit, in two entries: one in flight and one waiting.
		capacity := 2 * int(seconds*time.Second/commit) * limit / 3 / 2
		if taken := len(streams) * len(heavy.Rows); refused.Load() < 2*int64(len(streams)) || taken < capacity*2/3 {
			r.Errorf("%d runs refused; %d bytes taken, of %d", refused.Load(), taken, capacity)
		}
	})
}

func TestAnUnknownFailureIsUnavailable(t *testing.T) {
	run(t, ingest.Options{}, func(r rig) {
		r.shards.Before(func(context.Context, uint32) error { return errors.New("connection reset") })
		r.want(r.save(anna, reports("a", 0, 1)), apierr.Unavailable)
	})
}
