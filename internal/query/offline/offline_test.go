package offline

import (
	"bytes"
	"context"
	"flag"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/google/go-cmp/cmp"
	"pgregory.net/rapid"

	"example.com/freezeframe/internal/diagnosis/rules"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lib/cborenc"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/storage/recording"
	"example.com/freezeframe/report"
)

func TestMain(m *testing.M) {
	// These are defaults: the command line can still ask for other seeds.
	_ = flag.Set("rapid.seed", "1")
	_ = flag.Set("rapid.checks", "25")
	os.Exit(m.Run())
}

// captures returns the lines and the tickets of each room.
func captures(t testing.TB) (lines map[string][]*recording.Line, tickets map[string][]Ticket) {
	t.Helper()
	open := func(name string) *bytes.Reader {
		data, err := os.ReadFile("../../../testdata/captures/" + name)
		if err != nil {
			t.Fatal(err)
		}
		return bytes.NewReader(data)
	}
	lines, tickets = map[string][]*recording.Line{}, map[string][]Ticket{}
	err := recording.Read("captures", open("recording.jsonl.gz"), func(l *recording.Line) error {
		lines[l.Room] = append(lines[l.Room], l)
		return nil
	})
	all, ticketsErr := ReadTickets("tickets", open("tickets.jsonl"))
	if err != nil || ticketsErr != nil {
		t.Fatal(err, ticketsErr)
	}
	for _, ticket := range all {
		tickets[ticket.Room] = append(tickets[ticket.Room], ticket)
	}
	return lines, tickets
}

// wired puts the wire between the query service and each lane, and merges the lanes in a random order.
type wired struct {
	*Rooms
	lanes lanes
	seed  uint64
}

func (w wired) Open(ctx context.Context, id string) (query.Room, error) {
	room, err := w.Rooms.Open(ctx, id)
	if err == nil {
		w.lanes = room.(lanes)
	}
	return w, err
}

func overTheWire[T any](v *T) *T {
	var got T
	mustHold(cborenc.Unmarshal(cborenc.Marshal(v), &got))
	return &got
}

func (w wired) Ask(_ context.Context, q *scan.Question) (*scan.Answer, error) {
	all := new(scan.Answer)
	for _, i := range rand.New(rand.NewPCG(w.seed, 0)).Perm(len(w.lanes)) {
		answer, err := scan.Ask(overTheWire(q), w.lanes[i])
		if err != nil {
			return nil, err
		}
		all.Merge(overTheWire(answer))
	}
	return all, nil
}

// answers returns, as JSON, all that a query service says about the tickets.
func answers(t *rapid.T, d *query.Service, tickets []Ticket) (all []string) {
	note := func(answer any, err error) {
		if err != nil {
			t.Fatal(err)
		}
		text, err := json.Marshal(answer, json.Deterministic(true))
		if err != nil {
			t.Fatal(err)
		}
		all = append(all, string(text))
	}
	for _, ticket := range tickets {
		note(ticket.judge(t.Context(), d, query.Options{}))
	}
	first := tickets[0]
	note(d.Timeline(t.Context(), first.Room, query.View{Span: clock.Span{From: *first.From, To: *first.To}, Participant: first.Participant}))
	note(d.Moment(t.Context(), first.Room, *first.From+20_000))
	note(d.Summary(t.Context(), first.Room, clock.Span{From: *first.From, To: *first.To}))
	note(d.AllEpisodes(t.Context(), first.Room, clock.Span{From: *first.From, To: *first.To}))
	return all
}

func TestAnswersDependOnTheSetOfReportsAlone(t *testing.T) {
	lines, tickets := captures(t)
	var ids []string
	for id := range tickets {
		ids = append(ids, id)
	}
	slices.Sort(ids)
	rapid.Check(t, func(t *rapid.T) {
		id, seed := rapid.SampledFrom(ids).Draw(t, "room"), rapid.Uint64().Draw(t, "seed")
		random := rand.New(rand.NewPCG(seed, 0))
		lost, loose := rapid.IntRange(0, 20).Draw(t, "percent lost"), rapid.IntRange(0, 90).Draw(t, "percent without exchanges")

		var set []*recording.Line
		for _, l := range lines[id] {
			line := *l
			if random.IntN(100) < loose {
				line.Report.Clock = nil
			}
			if !line.IsReport || random.IntN(100) >= lost {
				set = append(set, &line)
			}
		}
		tangled := slices.Clone(set)
		for range rapid.IntRange(0, len(set)).Draw(t, "duplicates") {
			tangled = append(tangled, set[random.IntN(len(set))])
		}
		random.Shuffle(len(tangled), func(i, j int) { tangled[i], tangled[j] = tangled[j], tangled[i] })

		plain, split := New(Options{}), New(Options{LaneSize: rapid.IntRange(1, 5).Draw(t, "lane size")})
		for rooms, lines := range map[*Rooms][]*recording.Line{plain: set, split: tangled} {
			for _, line := range lines {
				if err := rooms.Add(line); err != nil {
					t.Fatal(err)
				}
			}
		}
		want, got := answers(t, plain.Service(), tickets[id]), answers(t, query.New(wired{Rooms: split, seed: seed}, split.End), tickets[id])
		if diff := cmp.Diff(want, got); diff != "" {
			t.Fatal(diff)
		}
	})
}

// uncounted is rooms that get no headcount, as if they were too large for one.
type uncounted struct{ *Rooms }

type uncountedRoom struct{ query.Room }

func (r uncounted) Open(ctx context.Context, id string) (query.Room, error) {
	room, err := r.Rooms.Open(ctx, id)
	return uncountedRoom{room}, err
}

func (r uncountedRoom) Ask(ctx context.Context, q *scan.Question) (*scan.Answer, error) {
	a, err := r.Room.Ask(ctx, q)
	if err == nil && q.Crowd != nil {
		a.Flooded = true
	}
	return a, err
}

// In a large room, the query service searches for shared episodes only where a coarser grid shows trouble.
func TestTimelinesFindTheEpisodesOfAFullSearch(t *testing.T) {
	lines, tickets := captures(t)
	total := 0
	for id := range tickets {
		rooms := New(Options{})
		for _, line := range lines[id] {
			mustHold(rooms.Add(line))
		}
		for _, step := range []int64{1000, 5000, 30_000} {
			got, err := query.New(uncounted{rooms}, rooms.End).Timeline(t.Context(), id, query.View{Step: step})
			if err != nil {
				t.Fatal(err)
			}
			want, err := rules.Inquiry{Room: wholeRoom{rooms.rooms[id].built}, Span: got.Span}.SharedEpisodes()
			if diff := cmp.Diff(want, got.Episodes); err != nil || diff != "" {
				t.Errorf("room %s in steps of %d ms: %v\n%s", id, step, err, diff)
			}
			total += len(want)
		}
	}
	if total == 0 {
		t.Error("the captures show no shared episode")
	}
}

// wholeRoom is a rules.Room.
type wholeRoom struct{ lanes lanes }

func (r wholeRoom) Round(q rules.Question) (rules.Answer, error) {
	a, err := r.lanes.Ask(context.Background(), &scan.Question{Accounts: &scan.AccountsQuestion{Participants: q.People, Ends: q.Ends}, Windows: q.Windows})
	return rules.Answer{Accounts: a.Accounts.Unpack(), Windows: a.Windows}, err
}

const small = `{"type":"report","room":"1","session":"s","seq":0,"t":1799093521000,"uplink_kbps":7}
{"type":"report","room":"1","session":"s","seq":0,"t":1799093521000,"uplink_kbps":8,"late":true}
{"type":"session","room":"1","session":"s","participant":"u","name":"Anna"}
`

func TestTheFirstOfTwoDuplicatesStands(t *testing.T) {
	rooms := New(Options{})
	if err := rooms.Load(t.Context(), "small", strings.NewReader(small)); err != nil {
		t.Fatal(err)
	}
	person, err := rooms.Service().Person(t.Context(), "1", query.View{Participant: "u", Step: 10_000})
	if err != nil {
		t.Fatal(err)
	}
	if got := person.Sessions[0]; got.Reports[0] != 1 || got.Kbps[0].Int() != 7 || person.Stays[0].Joined != 1799093520000 {
		t.Errorf("got %+v", person)
	}
}

func TestReportsOfAnUnregisteredSessionAreAnError(t *testing.T) {
	err := New(Options{}).Load(t.Context(), "small", strings.NewReader(small+`{"type":"report","room":"1","session":"x","seq":0,"t":5}`))
	if err == nil || !strings.HasPrefix(err.Error(), `small:4: session "x" of room "1" has reports`) {
		t.Errorf("got %v", err)
	}
}

func TestDiagnoseAnswersEachTicketOnItsLine(t *testing.T) {
	rooms := New(Options{})
	if err := rooms.Load(t.Context(), "small", strings.NewReader(small)); err != nil {
		t.Fatal(err)
	}
	cases := [][2]string{
		{`{"room":"1","participant":"u","from":1799093520000,"to":1799093530000}`, `"status":"final"`},
		{`{"room":"1"`, `{"error":{"code":"invalid","message":"tickets:2: not valid JSON`},
		{`{"text":"anna, room 1, 21:12","tz":"Europe/Berlin"}`, `"from":1799093400000,"to":1799093700000,"tz":"Europe/Berlin"`},
		{`{"room":"1","participant":"u","from":5}`, `"tickets:4: a ticket needs`},
		{`{"room":"2","participant":"u","from":5,"to":6}`, `"code":"unknown_room"`},
	}
	var file, out strings.Builder
	for _, c := range cases {
		file.WriteString(c[0] + "\r\n")
	}
	tickets, err := ReadTickets("tickets", strings.NewReader(file.String()))
	if err != nil {
		t.Fatal(err)
	}
	var refused int
	if err := rooms.Diagnose(t.Context(), tickets, query.Options{}, &out, func(_, n int) { refused = n }); err != nil {
		t.Fatal(err)
	}
	got := slices.Collect(strings.Lines(out.String()))
	if len(got) != len(cases) || refused != 3 {
		t.Fatalf("%d were refused:\n%s", refused, &out)
	}
	for i, c := range cases {
		if !strings.Contains(got[i], c[1]) {
			t.Errorf("line %d is %s, want %s in it", i+1, got[i], c[1])
		}
	}
}

// liveLane is a lane whose watermark has yet to pass.
type liveLane struct {
	*lane
	watermark, now int64
}

func (l liveLane) Watermark() int64 { return l.watermark }
func (l liveLane) Now() int64       { return l.now }

func TestOnlyThoseWhoHoldTheWatermarkAreAwaited(t *testing.T) {
	const start = 1_799_093_520_000
	rooms := New(Options{LaneSize: 3})
	// Each letter is ten seconds of reports, saved or not.
	for id, saved := range map[string]string{
		"a": "##__", "b": "##__", "c": "##__", "d": "##__", "host": "###_", "complainant": "##__", "prompt": "####", "old-gap": "_###",
	} {
		s := report.Session{ID: id, Participant: id, JoinedAt: start}
		if id == "host" {
			s.Role = report.Host
		}
		mustHold(rooms.AddSession("1", &s))
		for seq := range int64(40) {
			if saved[seq/10] == '#' {
				mustHold(rooms.AddReport("1", id, &report.Report{Seq: seq, T: start + 1000*(seq+1)}))
			}
		}
	}
	room, err := rooms.Open(t.Context(), "1")
	mustHold(err)
	var all scan.Answer
	for _, l := range room.(lanes) {
		answer, err := scan.Ask(&scan.Question{Coverage: &scan.CoverageQuestion{
			Ends: clock.Span{From: start, To: start + 15_000}, Reads: clock.Span{From: start, To: start + 45_000}, Complainant: "complainant",
		}}, liveLane{l, start + 20_000, start + 40_500})
		mustHold(err)
		all.Merge(answer)
	}
	var named []string
	for _, m := range all.Coverage.Named {
		named = append(named, m.Participant)
	}
	if c := all.Coverage; c.Awaited != 6 || c.Missing != 1 || c.Owed != 10 || strings.Join(named, " ") != "complainant host a b c" {
		t.Errorf("got %+v", c)
	}
}

// FuzzLoad checks that no recording can break the binary rows, or the query service.
func FuzzLoad(f *testing.F) {
	f.Add(small)
	f.Add(small + `{"type":"report","room":"1","session":"s","seq":1,"t":1799093522000,"dur":0.5,"clock":[{"sent":1,"server":2,"received":3}],` +
		`"sent":[{"track":"b","kind":"audio","muted":true}],"received":[{"track":"a","from":"u","kind":"video","lost":-1e12,"freeze_ms":900}]}`)
	f.Fuzz(func(t *testing.T, file string) {
		rooms := New(Options{})
		if recording.Read("fuzz", strings.NewReader(file), rooms.Add) != nil {
			return
		}
		span := clock.Span{From: 1799093500000, To: 1799093560000}
		if v, err := rooms.Service().Verdict(t.Context(), "1", "u", span, query.Options{}); err == nil && v.Coverage.Reports > v.Coverage.Expected {
			t.Fatalf("coverage is %+v", v.Coverage)
		}
		_, _ = rooms.Service().Timeline(t.Context(), "1", query.View{Span: span, Participant: "u"})
	})
}
