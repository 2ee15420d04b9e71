package shard_test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/go-json-experiment/json"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/shard"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/diagnosis/incident"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lane/watermark"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/cborenc"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/query/offline"
	"example.com/freezeframe/internal/storage/history"
	"example.com/freezeframe/internal/storage/objectstore"
	"example.com/freezeframe/internal/storage/recording"
	"example.com/freezeframe/report"
)

var (
	oddFirst = flag.Uint64("odd-first", 0, "the first seed of the tests on odd input")
	oddRuns  = flag.Uint64("odd-runs", 20, "how many seeds they run")
)

func oddEnd() uint64 {
	if testing.Short() {
		return *oddFirst + *oddRuns/5
	}
	return *oddFirst + *oddRuns
}

// One step may take so long and allocate so much. The inputs are small, so both are far above any need.
const (
	oddStepTime  = 3 * time.Minute
	oddStepBytes = 1 << 30
)

// votesVersion is the cluster version from which reports are counted for their relays.
const votesVersion = 2

// The sizes of the cache of windows, in bytes.
const uselessCache, ampleCache = 1 << 10, 64 << 20

// Valid input, however odd, must not make a shard or a question panic, hang or take memory without bound, and comes back as it was sent.
func TestNoValidInputStopsAShard(t *testing.T) {
	// This one has a report with the highest seq that waits for its neighbours.
	// The short run is the race detector's, under which it takes many minutes and allocates more than the product does.
	if !testing.Short() {
		t.Run("the last seq", func(t *testing.T) { runOdd(t, newOddInput(88), votesVersion) })
	}
	for seed := *oddFirst; seed < oddEnd(); seed++ {
		version := placement.LatestClusterVersion
		if seed%4 == 0 {
			version = votesVersion
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) { runOdd(t, newOddInput(seed), version) })
	}
}

// oddCluster is some shards on simulated time, behind the query service.
type oddCluster struct {
	*oddInput
	rig
	t        *testing.T
	settings command.Settings
	service  *query.Service

	// Each half second has these chances of a seal, a restart, and a question.
	seals, restarts, questions float64
	addresses                  map[*oddSession]command.Address
	// saved has each acknowledged report as JSON, by room.
	saved map[string]map[oddKey]string
}

type oddKey struct {
	session string
	seq     int64
}

func runOdd(t *testing.T, g *oddInput, version int) {
	shards := oneOf(g.Rand, 1, 1, 2)
	c := &oddCluster{
		oddInput: g, t: t, rig: rig{cache: shard.NewWindowCache(oneOf(g.Rand, uselessCache, ampleCache))}, addresses: map[*oddSession]command.Address{}, saved: map[string]map[oddKey]string{},
		seals: oneOf(g.Rand, 0, 0.01, 0.05, 0.2), restarts: oneOf(g.Rand, 0, 0.003, 0.02), questions: oneOf(g.Rand, 0, 0.01, 0.02),
		settings: command.Settings{
			ClusterVersion: version, MapVersion: 1, Lateness: oneOf[int64](g.Rand, 3000, 20_000, 120_000), Retention: oneOf[int64](g.Rand, 200_000, 1<<32, 1<<48, 1<<48),
			LaneSize: oneOf(g.Rand, 2+len(g.sessions)/20, 5+len(g.sessions)/10, 8192, 8192), FoundingShards: shards, Shards: shards, RoomShards: shards,
		},
	}
	if g.odds(0.2) {
		c.archive = history.NewArchive(must(objectstore.Open("file://"+t.TempDir(), os.Getenv)), 8*time.Second)
	}
	events := g.events(c.settings.Lateness)
	c.now, c.service = events[0].at-c.settings.Lateness-2000, query.New(c, c.clock)
	for id := range shards {
		s := &rigShard{id: uint32(id), disk: vfs.NewMem()}
		c.shards = append(c.shards, s)
		c.open(s)
		c.do(s, command.KindSettings, &c.settings)
		c.do(s, command.KindReview, &command.Review{Lease: clock.Always.To})
	}
	c.tickUntil(events[0].at)
	if c.settings.LaneSize == 8192 && g.odds(0.5) {
		// A large lane keeps its windows in other ways, and silent sessions are enough to make one.
		lobby := make([]report.Session, oneOf(g.Rand, 130, 130, 1030))
		for i := range lobby {
			lobby[i] = report.Session{ID: fmt.Sprint("idle", i), Participant: fmt.Sprint("idle", i/2), Role: report.Viewer}
		}
		c.do(c.shardOf(events[0].who.room, 0), command.KindAssign, &command.Assign{Room: events[0].who.room, Sessions: lobby, Now: c.now})
	}
	c.play(events)
	c.runUntil(c.now + oneOf(g.Rand, 0, 5000, c.settings.Lateness+50_000))
	for range 8 {
		c.ask(c.service)
	}
	c.checkExports()
	if c.settings.Retention < time.Hour.Milliseconds() {
		// All expires, and then the same clients come back.
		c.now += oneOf(g.Rand, 0, 30*time.Hour).Milliseconds()
		c.runUntil(c.now + c.settings.Retention + 40_000)
		c.play(slices.DeleteFunc(events, func(e oddEvent) bool { return g.odds(0.5) }))
		c.runUntil(c.now + 5000)
	}
	for _, s := range c.shards {
		c.seal(s)
		c.restart(s)
	}
	for range 4 {
		c.ask(c.service)
	}
	c.checkExports()
	for _, s := range c.shards {
		must(0, s.Close())
	}
}

// step runs one piece of work within the limits. After a panic a shard may be locked, so the run ends there.
func (c *oddCluster) step(what string, work func() error) {
	allocated := func() uint64 {
		sample := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
		metrics.Read(sample)
		return sample[0].Value.Uint64()
	}
	hung := time.AfterFunc(oddStepTime, func() {
		debug.SetTraceback("all")
		panic(fmt.Sprintf("%s: %s hangs", c.t.Name(), what))
	})
	defer hung.Stop()
	defer func() {
		if p := recover(); p != nil {
			c.t.Fatalf("%s panicked: %v\n%s", what, p, debug.Stack())
		}
	}()
	before := allocated()
	if err := work(); err != nil && slices.Contains([]apierr.Code{apierr.Internal, apierr.Unavailable}, apierr.From(err).Code) {
		c.t.Fatalf("%s failed: %v", what, err)
	}
	if took := allocated() - before; took > oddStepBytes {
		c.t.Errorf("%s allocated %d MB", what, took>>20)
	}
}

func (c *oddCluster) open(s *rigShard) {
	s.Shard = must(shard.Open(s.id, "/shard", shard.Options{
		History: history.Options{FS: s.disk, Archive: c.archive}, SealEvery: 1000 * time.Hour, Now: c.clock, Windows: c.cache,
		Damaged: func(_ uint32, err error) {
			panic(fmt.Sprintf("%s: a sound disk was taken for damaged: %v", c.t.Name(), err))
		},
	}))
}

func (c *oddCluster) apply(s *rigShard, entry []byte) (result []byte) {
	s.log = append(s.log, entry)
	c.step("Apply", func() (err error) {
		result, err = s.Apply(uint64(len(s.log)), entry)
		return err
	})
	return result
}

func (c *oddCluster) do(s *rigShard, kind command.Kind, body any) (result command.Result) {
	must(0, cborenc.Unmarshal(c.apply(s, command.Encode(kind, body)), &result))
	return result
}

func (c *oddCluster) seal(s *rigShard) {
	s.WantSeal()
	c.do(s, command.KindTick, &watermark.Tick{Now: c.now, Serving: true})
	c.step("a seal", func() error { s.WaitForSeal(); return nil })
}

func (c *oddCluster) restart(s *rigShard) {
	c.step("a restart", func() error {
		if s.Durable() > 0 && c.odds(0.3) {
			_, snapshot, err := s.Snapshot()
			s.disk = vfs.NewMem()
			must(0, err)
			must(0, errors.Join(history.Options{FS: s.disk}.Restore("/shard", snapshot), snapshot.Close()))
		}
		must(0, s.Close())
		c.open(s)
		for i := s.Durable(); i < uint64(len(s.log)); i++ {
			must(s.Apply(i+1, s.log[i]))
		}
		s.WaitForSeal()
		return nil
	})
	c.do(s, command.KindTick, &watermark.Tick{Now: c.now, Serving: true})
}

func (c *oddCluster) tickUntil(until int64) {
	for c.now+500 <= until {
		c.now += 500
		for _, s := range c.shards {
			c.do(s, command.KindTick, &watermark.Tick{Now: c.now, Serving: true})
		}
	}
}

func (c *oddCluster) runUntil(until int64) {
	for c.now+500 <= until {
		c.tickUntil(c.now + 500)
		for _, s := range c.shards {
			if c.odds(c.seals) {
				c.seal(s)
			}
			if c.odds(c.restarts) {
				c.restart(s)
			}
			if c.odds(0.02) {
				c.review(s)
			}
		}
		if c.odds(c.questions) {
			c.ask(c.service)
		}
	}
}

func (c *oddCluster) play(events []oddEvent) {
	for _, e := range events {
		c.runUntil(e.at)
		if e.register != nil {
			c.register(e.who, *e.register)
		} else if at, known := c.addresses[e.who]; known {
			c.post(at, &e)
		}
	}
}

func (c *oddCluster) register(who *oddSession, s report.Session) {
	if s.Validate() != nil {
		return
	}
	got := c.do(c.shardOf(who.room, 0), command.KindAssign, &command.Assign{Room: who.room, Sessions: []report.Session{s}, Now: c.now})
	if got.Refusal == nil && got.Places[0].Number > 0 {
		number := got.Places[0].Number
		got = c.do(c.shardOf(who.room, number), command.KindRegister, &command.Register{
			Lane: rigLane(who.room, got.Room, number), Sessions: []report.Session{s}, Now: c.now, Floor: got.Room.Watermark,
		})
	}
	if got.Refusal != nil {
		return
	}
	if c.saved[who.room] == nil {
		c.saved[who.room] = map[oddKey]string{}
	}
	if before, known := c.addresses[who]; known && before != got.Places[0].Address {
		// It had expired, and starts again.
		maps.DeleteFunc(c.saved[who.room], func(key oddKey, _ string) bool { return key.session == who.ID })
	}
	c.addresses[who] = got.Places[0].Address
}

func (c *oddCluster) post(at command.Address, e *oddEvent) {
	entry := command.AppendPart(command.NewReports(nil), &command.Part{Address: at, Dropped: e.dropped})
	for i := range e.reports {
		entry = append(entry, reports(at, &e.reports[i])[2:]...)
	}
	// A gateway sorts a request's reports, and only then is a second stay sure to be found.
	reused := c.ofAnotherStay(e)
	mustRefuse := reused && slices.IsSortedFunc(e.reports, func(a, b report.Report) int { return cmp.Compare(a.Seq, b.Seq) })
	c.announce(c.shards[at.Shard])
	_, rest, _ := command.NextOutcome(c.apply(c.shards[at.Shard], entry))
	for i := range e.reports {
		var outcome command.Outcome
		outcome, rest, _ = command.NextOutcome(rest)
		switch key := (oddKey{e.who.ID, e.reports[i].Seq}); {
		case outcome.Status == command.UnknownSession && c.mayExpire():
		case outcome.Status == command.Reused && reused:
		case mustRefuse:
			c.t.Fatalf("report %v came with a second stay, and got %+v", key, outcome)
		case outcome.Status != command.Accepted:
			c.t.Fatalf("a valid report got %+v", outcome)
		case (c.saved[e.who.room][key] == "") != (outcome.Saved == 1):
			c.t.Fatalf("report %v got %+v, and before it %q was saved", key, outcome, c.saved[e.who.room][key])
		case outcome.Saved == 1:
			c.saved[e.who.room][key] = string(must(json.Marshal(&e.reports[i])))
		}
	}
}

// ofAnotherStay reports whether a post has a saved seq with a t that is later than all that its session has saved.
func (c *oddCluster) ofAnotherStay(e *oddEvent) bool {
	var latest int64
	for key, text := range c.saved[e.who.room] {
		if key.session == e.who.ID {
			var saved report.Report
			must(0, json.Unmarshal([]byte(text), &saved))
			latest = max(latest, saved.T)
		}
	}
	return slices.ContainsFunc(e.reports, func(r report.Report) bool {
		return c.saved[e.who.room][oddKey{e.who.ID, r.Seq}] != "" && r.T > latest
	})
}

func (c *oddCluster) mayExpire() bool { return c.settings.Retention < time.Hour.Milliseconds() }

// review does what the cluster's monitor and its expiry do.
func (c *oddCluster) review(s *rigShard) {
	var pulse *shard.Pulse
	var due []command.LaneName
	c.step("a pulse", func() (err error) {
		due, err = s.DueToExpire()
		if err == nil {
			pulse, err = s.Pulse(&shard.PulseQuestion{Seconds: query.RecentSeconds(c.clock(), 5), Work: true})
		}
		return err
	})
	if c.archive != nil {
		c.step("the archive", func() error { s.TendArchive(c.t.Context(), 1, true); return nil })
	}
	if who := oneOf(c.Rand, c.sessions...); c.odds(0.05) {
		c.do(s, command.KindErase, &command.Erase{Lane: command.LaneName{Room: who.room}, Participant: who.Participant, Now: c.now})
	}
	for _, name := range due {
		c.do(s, command.KindExpire, &command.Expire{Lane: name})
	}
	// Their order is not fixed, so nothing here may draw a random number.
	for _, suspect := range pulse.Suspects[:min(len(pulse.Suspects), 12)] {
		var j query.Judgement
		c.step(fmt.Sprint("the case ", suspect.Case), func() (err error) {
			j, err = c.service.JudgeCase(c.t.Context(), suspect.Case, true)
			return err
		})
		home := c.shards[0]
		if suspect.Case.Room != "" {
			home = c.shardOf(suspect.Case.Room, 0)
		}
		c.do(home, command.KindReview, &command.Review{Judged: []command.Judged{{Case: suspect.Case, At: c.now, Closed: j.Closed, Incidents: j.Incidents}}})
		c.do(s, command.KindReview, &command.Review{Settled: []command.Settled{suspect.Trouble}})
	}
	for _, change := range pulse.Changes {
		c.do(s, command.KindReview, &command.Review{Changed: []incident.Change{change.Change}})
	}
	c.step("the incidents", func() error { return encodable(s.Incidents(&incident.Filter{Span: clock.Always, Limit: 100})) })
}

// encodable also fails for an answer that cannot be sent.
func encodable[T any](answer T, err error) error {
	if err == nil {
		_, err = json.Marshal(answer)
	}
	return err
}

// ask puts each kind of question about one person and time.
func (c *oddCluster) ask(d *query.Service) {
	ctx, who, at := c.t.Context(), oneOf(c.Rand, c.sessions...), c.fault
	if len(c.times) > 0 && c.odds(0.3) {
		at = oneOf(c.Rand, c.times...)
	}
	span := clock.Instant(at+c.Int64N(6000)).Widen(oneOf[int64](c.Rand, 0, 3000, 20_000, 20_000, 120_000, 1_700_000), oneOf[int64](c.Rand, 0, 3000, 20_000, 20_000, 120_000, 1_700_000))
	span = span.Intersect(clock.Span{To: report.MaxTime - 1})
	view := query.View{Span: oneOf(c.Rand, span, span, span, clock.Span{}), Step: oneOf[int64](c.Rand, 0, 0, 1000, 7000, 10_000), Participant: who.Participant, ByRelay: c.odds(0.5)}
	about := fmt.Sprintf(" of %q in room %q, %v", who.Participant, who.room, span)
	c.step("the verdict"+about, func() error {
		v, err := d.Verdict(ctx, who.room, who.Participant, span, query.Options{AllWitnesses: true})
		if err == nil {
			err = encodable(d.Seats(ctx, v))
		}
		return encodable(v, err)
	})
	text := fmt.Sprintf("%s%s %s", oneOf(c.Rand, who.Name, who.Participant), oneOf(c.Rand, ", room "+who.room, ""),
		oneOf(c.Rand, "", "just now", time.UnixMilli(at).UTC().Format("15:04"), time.UnixMilli(at).UTC().Format(time.RFC3339)))
	relay := oneOf(c.Rand, c.relays...)
	others := map[string]func() error{
		"the timeline": func() error { return encodable(d.Timeline(ctx, who.room, view)) },
		"the moment":   func() error { return encodable(d.Moment(ctx, who.room, span.From/2+span.To/2)) },
		"the person":   func() error { return encodable(d.Person(ctx, who.room, view)) },
		"the episodes": func() error { return encodable(d.AllEpisodes(ctx, who.room, view.Span)) },
		"the names":    func() error { return encodable(d.Names(ctx, who.room)) },
		"the relay":    func() error { return encodable(d.Relay(ctx, relay, span)) },
		"the stays": func() error {
			return encodable(d.Stays(ctx, scan.StaysQuestion{Participant: who.Participant, Span: span}))
		},
		"the ticket": func() error { return encodable(d.Ask(ctx, text, "", query.Options{})) },
	}
	for _, what := range slices.Sorted(maps.Keys(others)) {
		if c.odds(0.4) {
			c.step(what+about, others[what])
		}
	}
}

// checkExports compares each room's export with what was acknowledged, and then judges the exports with no cluster.
func (c *oddCluster) checkExports() {
	ctx := c.t.Context()
	var all bytes.Buffer
	for _, room := range slices.Sorted(maps.Keys(c.saved)) {
		export := func(w io.Writer) error {
			info, err := c.shardOf(room, 0).Room(room)
			for number := 0; number < info.Lanes && err == nil; number++ {
				err = c.shardOf(room, number).Export(ctx, rigLane(room, info, number), clock.Always, w)
				if errors.Is(err, shard.ErrNoLane) && c.mayExpire() {
					err = nil
				}
			}
			return err
		}
		var text bytes.Buffer
		c.step("the export", func() error { return export(&text) })
		all.Write(text.Bytes())
		missing := maps.Clone(c.saved[room])
		err := recording.Read(room, &text, func(line *recording.Line) error {
			if key := (oddKey{line.Session.ID, line.Report.Seq}); line.IsReport {
				if got := string(must(json.Marshal(&line.Report))); got != missing[key] {
					return fmt.Errorf("report %v is exported twice or changed:\n got %s\nwant %s", key, got, c.saved[room][key])
				}
				delete(missing, key)
			}
			return nil
		})
		if err != nil {
			c.t.Fatal(err)
		}
		for key := range missing {
			if end := c.endOf(room, key); end >= c.shards[0].LogTime().Expired && !c.mayExpire() {
				c.t.Fatalf("room %q lacks report %v, which ends at %d", room, key, end)
			}
		}
		if c.odds(0.2) {
			c.step("the evidence", func() error { return c.service.ExportEvidence(ctx, room, export, &all) })
		}
	}
	if all.Len() == 0 {
		return
	}
	rooms := offline.New(offline.Options{LaneSize: c.settings.LaneSize})
	c.step("loading the export", func() error { return rooms.Load(ctx, "export", &all) })
	c.step("the export's incidents", func() error {
		return encodable(rooms.Incidents(ctx, &incident.Filter{Span: clock.Always, Limit: 1000}))
	})
	for range 4 {
		c.ask(rooms.Service())
	}
}

// endOf places a saved report.
func (c *oddCluster) endOf(room string, key oddKey) int64 {
	var stamps []clock.Stamp
	at := 0
	for seq := key.seq - clock.MaxNeighbours; seq <= key.seq+clock.MaxNeighbours; seq++ {
		if seq == key.seq {
			at = len(stamps)
		}
		if text, saved := c.saved[room][oddKey{key.session, seq}]; saved {
			var r report.Report
			var row report.Row
			must(0, json.Unmarshal([]byte(text), &r))
			row.Set(&r)
			stamps = append(stamps, clock.StampOf(&row.Head))
		}
	}
	placed, _ := clock.Place(stamps, at)
	return placed.End
}

type oddRoom struct {
	*oddCluster
	id string
}

func (c *oddCluster) Open(_ context.Context, id string) (query.Room, error) {
	return oddRoom{c, id}, nil
}

func (r oddRoom) Ask(_ context.Context, q *scan.Question) (*scan.Answer, error) {
	info, err := r.shardOf(r.id, 0).Room(r.id)
	all := new(scan.Answer)
	for number := 0; number < info.Lanes && err == nil; number++ {
		var answer *scan.Answer
		answer, err = r.shardOf(r.id, number).Ask(rigLane(r.id, info, number), overTheWire(q))
		if err == nil {
			all.Merge(overTheWire(answer))
		} else if errors.Is(err, shard.ErrNoLane) && r.mayExpire() {
			err = nil
		}
	}
	return all, err
}

func (c *oddCluster) Stays(ctx context.Context, q *scan.StaysQuestion) (all scan.Stays, _ error) {
	for _, s := range c.shards {
		found, err := s.Stays(ctx, q)
		if err != nil {
			return all, err
		}
		all.Add(found, q.Limit)
	}
	return all, nil
}

// With no shard to run, the same input can be asked about far more often, and so goes deeper into the rules.
func TestNoValidRecordingStopsAQuestion(t *testing.T) {
	for seed := *oddFirst; seed < oddEnd(); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c := &oddCluster{oddInput: newOddInput(^seed), t: t}
			rooms := offline.New(offline.Options{LaneSize: oneOf(c.Rand, 3, 8192)})
			for _, e := range c.events(20_000) {
				if e.register != nil && e.register.Validate() == nil {
					must(0, rooms.AddSession(e.who.room, e.register))
				}
				for i := range e.reports {
					must(0, rooms.AddReport(e.who.room, e.who.ID, &e.reports[i]))
				}
			}
			c.step("the incidents", func() error {
				return encodable(rooms.Incidents(t.Context(), &incident.Filter{Span: clock.Always, Limit: 1000}))
			})
			for range 25 {
				c.ask(rooms.Service())
			}
		})
	}
}
