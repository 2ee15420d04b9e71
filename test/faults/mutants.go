package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"example.com/freezeframe/test/faults/check"
	"example.com/freezeframe/test/faults/overload"
	"example.com/freezeframe/test/faults/rig"
)

// mutant is a build with a deliberate bug, the faults that bring it out, and the promise that the checker must find broken.
type mutant struct {
	patch    rig.Patch
	schedule []string
	breaks   check.Promise
}

func patch(file, old, replacement string) rig.Patch {
	return rig.Patch{File: "internal/" + file, Old: old, New: replacement}
}

// flooded in place of a schedule runs the overload trial's flood of streams.
const flooded = "flooded"

// The schedule of a mutant may also be drilled and the name of a drill, or begin with thorough, which adds the races, an archive and what follows the audit.
const drilled, thorough = "drilled", "thorough"

// grown at a schedule's start gives the cluster of the drill large, with its hubs and its ids of hundreds of lanes.
const grown = "grown"

// untilSeriesEnds outlasts the first of those ids, up to the erasure of a name in it.
var untilSeriesEnds = append([]string{grown}, slices.Repeat([]string{rig.Calm}, 6)...)

// untilFleetsClose outlasts the first fleet, which has late rooms, and the second, which loses one to erasure.
var untilFleetsClose = slices.Repeat([]string{rig.Calm}, 6)

// untilIncidentsClose lets the incidents of some five fleets turn final.
var untilIncidentsClose = slices.Repeat([]string{rig.Calm}, 11)

// withCache gives a patch the function kept, which returns the value that came with the same key the time before.
func withCache(p rig.Patch) rig.Patch {
	p.Appendix = `
		var keeping, keptValues = make(chan bool, 1), map[string]any{}
		func kept[T any](key string, value T) T {
			keeping <- true
			defer func() { keptValues[key] = value; <-keeping }()
			if old, found := keptValues[key]; found { return old.(T) }
			return value
		}`
	return p
}

var shedAcknowledged = patch("ingest/stream.go", "err = q.admit(now, s, size)", "if q.admit(now, s, size) != nil { for i := range runs { runs[i].Rows = nil } }")

var mutants = map[string]mutant{
	"ack-before-fsync": {
		patch("storage/wal/log.go", "if l.needs <= l.wal.finished {", "if true {"),
		[]string{"power-all", "power-all"}, check.Durable,
	},
	"fsync-error-ignored": {
		patch("storage/wal/writer.go", "err = b.into.file.SyncData()", "_ = b.into.file.SyncData()"),
		[]string{"fsync-fails-all"}, check.Durable,
	},
	"stale-disk-votes": {
		patch("cluster/multiraft/recovery.go", "case g.recovery.vouched, ", "case true, g.recovery.vouched, "),
		[]string{"stale-majority"}, check.Durable,
	},
	"no-dedup": {
		patch("lane/save.go", "if s.ledger.Has(row.Seq) {", "if false {"),
		[]string{"kill"}, check.Once,
	},
	"lane-skipped": {
		patch("cluster/shard/roomlanes.go", "case number < from || !room.Has(number):", "case number < from || !room.Has(number) || number == 1:"),
		[]string{"kill"}, check.Whole,
	},
	"no-read-barrier": {
		patch("cluster/multiraft/known.go", "> highest.Voters/2", "> 0"),
		[]string{"isolate", "isolate"}, check.Whole,
	},
	"shown-by-a-majority": {
		patch("cluster/multiraft/known.go", "== highest.Voters {", "> highest.Voters/2 {"),
		[]string{"slow-apply", "slow-apply", "slow-apply", "slow-apply"}, check.Whole,
	},
	"commit-known-to-one": {
		patch("cluster/multiraft/known.go", "(with != g.id || len(m.voters) == 1)", "true"),
		[]string{"mute", "mute", "mute"}, check.Whole,
	},
	"restarted-copy-trusted": {
		patch("cluster/multiraft/known.go", "refreshed := ", "refreshed := true || "),
		[]string{"stale-majority"}, check.Whole,
	},
	"early-watermark": {
		patch("lane/watermark/logtime.go", "k.Ran += min(since.Length(), maxTickGap)", "k.Ran += min(since.Length(), maxTickGap)\nt.Lateness, t.Margin = t.Lateness/2, 0"),
		[]string{rig.Calm}, check.NotEarly,
	},
	"allowance-runs-in-outage": {
		patch("lane/watermark/logtime.go", "runs := k.runs(since, t.Serving && !wasDown && !k.swamped())", "k.Margin, t.Margin = 0, 0\nruns := k.runs(since, true)"),
		[]string{"outage-paused"}, check.NotEarly,
	},
	"watermark-goes-back": {
		patch("lane/holds.go", "return l.Limit(logTime)", "return l.leastHold(logTime, never) - logTime.Now%3*1000"),
		[]string{"kill"}, check.Monotonic,
	},
	"late-not-revised": {
		patch("lane/lane.go", "func (l *Lane) Late(ends clock.Span) (count int) {", "func (l *Lane) Late(ends clock.Span) (count int) {\ndefer func() { count = 0 }()"),
		[]string{rig.Calm, rig.Calm, rig.Calm}, check.FinalStands,
	},
	"any-clock-trusted": {
		patch("cluster/dispatch/client.go", "func (c *Client) ClockTrusted() bool {", "func (c *Client) ClockTrusted() bool { return true }\nfunc (c *Client) _() bool {"),
		[]string{"clock"}, check.RightTime,
	},
	// Its coverage is fresh, and it spares finals, so only the replay can tell.
	"keynote-verdict-kept": {
		withCache(patch("query/status.go", "func (h *hearing) setStatus(v *verdict.Verdict) {", `func (h *hearing) setStatus(v *verdict.Verdict) {
			if !h.closed() && v.Compared > 500 { v.Digest = kept(fmt.Sprint(h.id, h.participant, h.span), v.Digest) }`)),
		[]string{rig.Calm}, check.UpToDate,
	},
	"wrong-witness-listed": {
		patch("server/httpapi/respond.go", "b.WriteByte('\\n')", `b = bytes.NewBuffer(bytes.Replace(b.Bytes(), []byte("\"session\":\"s-1000\""), []byte("\"session\":\"s-1001\""), 1))`),
		[]string{rig.Calm}, check.UpToDate,
	},
	"timeline-kept": {
		withCache(patch("server/httpapi/views.go", "return writeLarge(w, c, view)", "return writeLarge(w, c, kept(c.URL.String(), view))")),
		[]string{rig.Calm}, check.Timelines,
	},
	"free-text-misread": {
		patch("query/ask_weigh.go", "if t.err == nil {\n\t\t\tt.verdict, t.err = d.judge(ctx, t.subject, opt)", "if t.err == nil {\nwider := *t.subject\nwider.span = wider.span.Widen(0, 60_000)\nt.verdict, t.err = d.judge(ctx, &wider, opt)"),
		[]string{"kill"}, check.Understood,
	},
	"name-erased-in-one-lane": {
		patch("cluster/fanout/erase_further.go", "c := further", "if further.OfName() { return nil }\nc := further"),
		[]string{rig.Calm}, check.Erased,
	},
	"expired-span-answered": {
		patch("query/query.go", "if expired > max(reads.From, 0) {", "if expired > reads.To {"),
		[]string{rig.Calm}, check.Expires,
	},
	"early-expiry": {
		patch("lane/watermark/logtime.go", "t.Now-t.Retention)", "t.Now-t.Retention+5000)"),
		[]string{rig.Calm}, check.Expires,
	},
	"departed-forgotten": {
		patch("lane/departed.go", "seat = l.seat(&r.session)", "r.ledger = ledger.Ledger{}\nseat = l.seat(&r.session)"),
		slices.Repeat([]string{rig.Calm}, 5), check.Once, // until so many have left that each lies unvisited for an allowance
	},
	"shed-reports-acknowledged": {shedAcknowledged, []string{flooded}, check.Durable},
	"anchor-not-binding": {
		patch("cluster/multiraft/anchor.go", "g.release()\n\treturn true", "return false"),
		slices.Repeat([]string{"stale-clean-disk"}, 4), check.Durable,
	},
	"node-flags-count": {
		patch("server/node/tick.go", "wanted, behind := settingsFor(replica, m); behind {", `wanted, behind := settingsFor(replica, m); func() bool {
			wanted.Lateness = config.settings().Lateness.Milliseconds()
			wanted.MapVersion = replica.Settings().MapVersion + 1
			return behind || wanted.Lateness != replica.Settings().Lateness }() {`),
		[]string{"wrong-flags", "wrong-flags", rig.Calm, rig.Calm}, check.NotEarly,
	},
	"shard-of-votes-skipped": {
		patch("cluster/fanout/votes.go", "all.Evidence[i].Merge(&got.reply.Evidence[i])", "if got.shard != 1 { all.Evidence[i].Merge(&got.reply.Evidence[i]) }"),
		untilFleetsClose, check.UpToDate,
	},
	"late-votes-not-revised": {
		patch("query/others.go", "o.late, o.erased = max(o.late, v.late), ", "o.late, o.erased = 0, "),
		untilFleetsClose, check.FinalStands,
	},
	"erased-witness-not-revised": {
		patch("query/status.go", "h.others.changed())", "h.others.late > 0)"),
		untilFleetsClose, check.FinalStands,
	},
	"evidence-not-exported": {
		patch("server/httpapi/evidence.go", `case "":`, `case "", "relays"[:len(evidence)*0+6]:`),
		untilFleetsClose, check.OtherRooms,
	},
	"shard-of-people-skipped": {
		patch("cluster/fanout/people.go", "all.Add(got.reply.Stays, q.Limit)", "if got.shard != 1 { all.Add(got.reply.Stays, q.Limit) }"),
		[]string{rig.Calm}, check.Understood,
	},
	"names-kept": {
		withCache(patch("server/httpapi/views.go", "return s.service.Names(ctx, room)", "names, err := s.service.Names(ctx, room); if err == nil { names = kept(room, names) }; return names, err")),
		[]string{rig.Calm}, check.Timelines,
	},
	"witness-table-inverted": {
		patch("server/httpapi/tickets.go", "strconv.FormatBool(w.Affected)", "strconv.FormatBool(!w.Affected)"),
		[]string{rig.Calm}, check.UpToDate,
	},
	"webhook-tried-once": {
		patch("cluster/monitor/events.go", "case err == nil:", "case true:"),
		untilIncidentsClose, check.Webhook,
	},
	"shard-of-incidents-skipped": {
		patch("cluster/fanout/incidents.go", "if got.reply.Found != nil {", "if got.reply.Found != nil && got.shard != 0 {"),
		untilIncidentsClose, check.Incidents,
	},
	"shed-streams-acknowledged": {shedAcknowledged, []string{"overload"}, check.Durable},
	"allowance-runs-in-overload": {
		patch("lane/watermark/serving.go", "case !serving:", "case false:"),
		[]string{"overload"}, check.NotEarly,
	},
	"allowance-runs-at-a-cut-edge": {
		patch("lane/watermark/gateways.go", "case ran-g.Heard > silentAfter:", "case false:"),
		[]string{thorough, "cut-edge-long", "cut-edge-long"}, check.NotEarly,
	},
	"vouch-ignored": {
		patch("cluster/multiraft/recovery.go", "g.recovery.vouched = true\n", "if true { return }\n"),
		[]string{"vouch-blackout"}, check.Recovers,
	},
	"leap-expires": {
		patch("lane/watermark/retention.go", "k.Gaps = append(k.Gaps, gap)", "_ = gap"),
		[]string{rig.Calm, rig.Leap}, check.Expires,
	},
	"person-erased-in-one-room": {
		patch("server/erasure/erasure.go", "for room := range rooms {", "for room := range rooms {\nclear(rooms)"),
		[]string{rig.Calm, rig.Calm}, check.Erased,
	},
	"incident-never-named": {
		patch("query/incidents_link.go", "if d.incidents == nil {", "if true {"),
		untilIncidentsClose, check.Incidents,
	},
	"sign-out-forgotten": {
		patch("server/httpapi/signin.go", "ended || err != nil {", "ended && false || err != nil {"),
		[]string{"rotate-keys"}, check.Keys,
	},
	"any-peer-trusted": {
		patch("cluster/rpc/tls.go", "theirs == nil || !slices", "theirs == nil && !slices"),
		[]string{"rotate-cluster-key"}, check.Strangers,
	},
	"relay-never-shown-failed": {
		patch("query/relay.go", "append(t.Failed, ", "append(t.Failed, false && "),
		untilFleetsClose, check.Relays,
	},
	"link-outlives-its-time": {
		patch("server/httpapi/shared.go", "ShareToken(a.Reading.Room, id, now, expires)", "ShareToken(a.Reading.Room, id, now, expires.Add(time.Minute))"),
		append([]string{thorough}, slices.Repeat([]string{rig.Calm}, 5)...), check.Links,
	},
	// Skipping only the purge, or the log's scrub, shows nothing: under load, compactions and seals do their work in time.
	"erased-bytes-kept": {
		patch("lane/names.go", "(*report.Session).Unname)", "func(*report.Session) {})"),
		[]string{thorough, rig.Calm}, check.OffDisk,
	},
	"inherited-packs-claimed": {
		patch("storage/history/owner.go", "cmp.Or(owner, folder) != o.cluster", "false"),
		[]string{thorough, rig.Calm, "backup"}, check.Inherited,
	},
	"erasures-not-repeated": {
		patch("server/erasure/repeat.go", "if !x.HasIDs() {", "if ofName {\nreturn nil\n}\nif !x.HasIDs() {"),
		[]string{thorough, rig.Calm, "backup", "backup", "backup", "backup", rig.Calm}, check.Erased,
	},
	"lanes-not-reclaimed": {
		patch("cluster/fanout/reclaim.go", "rooms[lane.Name.Room] = append(rooms[lane.Name.Room], lane)", "_ = lane"),
		[]string{drilled, "rollback"}, check.Agreed,
	},
	"load-ignored": {
		patch("cluster/placement/load.go", "return mean >= idleBytes &&", "return false &&"),
		[]string{drilled, "lopsided"}, check.Balanced,
	},
	"backup-of-last-seal": {
		patch("cluster/fanout/service.go", "replica.Flush(ctx, replica.Begun())", "replica.Flush(ctx, 1)"),
		[]string{"backup"}, check.Restores,
	},
	"acknowledged-at-the-hub": {
		patch("ingest/deliver.go", "result, err := propose(ctx, q.shard, entry)", `
			if _, hasHub := q.batcher.options.Phase(time.Second); hasHub && !urgent {
				go propose(context.WithoutCancel(ctx), q.shard, append([]byte{}, entry...))
				return nil
			}
			result, err := propose(ctx, q.shard, entry)`),
		[]string{grown, rig.StrandHub, "kill-all", "kill-all"}, check.Durable,
	},
	"stale-read-index": {
		patch("cluster/fanout/moment.go", "if wait == 0 {", `if wait == 0 {
			s.next = m
			time.AfterFunc(time.Second, func() { s.mu.Lock(); s.next = nil; s.mu.Unlock() })`),
		[]string{"slow-apply", "isolate"}, check.Whole,
	},
	"total-of-a-shard-skipped": {
		patch("cluster/fanout/votes.go", "all.Evidence[i].Merge(&got.reply.Evidence[i])", `
			if got.shard != 1 || q.Wants[i].Relay != relayvote.AllRelays { all.Evidence[i].Merge(&got.reply.Evidence[i]) }`),
		untilFleetsClose, check.OtherRooms,
	},
	"control-always-echoed": {
		patch("diagnosis/relayvote/control.go", "if q.Gathering.Empty() || control == Echoed || control == Engulfed {", "if control = Echoed; true {"),
		untilFleetsClose, check.OtherRooms,
	},
	"restarted-gateway-awaited": {
		patch("lane/watermark/gateways.go", "{ return a>>processBits == b>>processBits }", "{ return a == b }"),
		[]string{"drain", "kill-edge", rig.Calm}, check.Recovers,
	},
	"resting-lane-unread": {
		patch("cluster/shard/select.go", "picked.numbers, picked.earlier = list.during(span)", "picked.numbers, picked.earlier = list.during(span)\nif list.room.Vast() { picked.numbers = picked.numbers[min(1, len(picked.numbers)):] }"),
		untilSeriesEnds, check.Whole,
	},
	"name-kept-in-resting-lanes": {
		patch("cluster/shard/select.go", "numbers, err = s.withPeople(list, []string{q.Participant})", ""),
		untilSeriesEnds, check.Erased,
	},
	"owner-ignores-notices": {
		patch("cluster/owner/pages.go", "p.stamp == r.board.Stamp(p.first) && ", ""),
		untilFleetsClose, check.UpToDate,
	},
	"welcome-confirms-too-much": {
		patch("lane/reuse.go", "min(s.ledger.Next(), wire.MaxNumber), LatestT: min(s.latestT(),", "min(s.ledger.Next()+1, wire.MaxNumber), LatestT: min(s.latestT()+5000,"),
		[]string{"reconnect"}, check.Clients,
	},
	"debtors-hold-no-relay": {
		patch("lane/watermark/debtors.go", "case l.least < limits.Timely:", "case false:"),
		[]string{thorough, rig.Calm, rig.Calm}, check.NotEarly,
	},
	"dropped-seqs-last-a-second": {
		patch("lane/ledger/frontier.go", "min(run.pace(), l.Dur)", "run.pace()"),
		[]string{thorough, rig.Calm}, check.NotEarly,
	},
	"votes-need-every-shard": {
		patch("cluster/fanout/votes_owner.go", "return !named && !export && ", "return false && !named && !export && "),
		[]string{grown, rig.LoseShard}, check.Contained,
	},
	"gateway-never-lapses": {
		patch("lane/watermark/gateways.go", "if condition != Refusing || someServe {", "if serves && someServe {"),
		[]string{drilled, "churn"}, check.Timely,
	},
	"dead-gateway-delays-all": {
		patch("lane/watermark/gateways.go", "\treturn t.Overdue\n}\n\n// ClocksDiffer", "\treturn t.Slowest()\n}\n\n// ClocksDiffer"),
		[]string{drilled, "churn"}, check.Timely,
	},
	"index-of-names-not-grown": {
		patch("cluster/shard/rooms.go", "s.rooms.grew(c.Lane)", ""),
		[]string{rig.Calm, rig.Calm}, check.ClearRefusal,
	},
}

func newMutantsCommand() *cobra.Command {
	var seed uint64
	var parallel int
	names := slices.Sorted(maps.Keys(mutants))
	cmd := &cobra.Command{
		Use: "mutants [NAME...]", Short: "Show that the checker catches builds with deliberate bugs", ValidArgs: names, Args: cobra.OnlyValidArgs,
		RunE: func(cmd *cobra.Command, args []string) error {
			if len(args) > 0 {
				names = args
			}
			return inDir(cmd, func(dir string) error {
				var runs errgroup.Group
				runs.SetLimit(max(1, parallel))
				failures := make([]error, len(names))
				for i, name := range names {
					runs.Go(func() error {
						m := mutants[name]
						result, err := m.run(cmd.Context(), run{dir: filepath.Join(dir, name), seed: seed, port: portOf(cmd)})
						if err == nil {
							failures[i] = m.report(name, result)
							if failures[i] == nil {
								err = os.RemoveAll(filepath.Join(dir, name)) // together they would fill a disk
							}
						}
						return err
					})
				}
				return errors.Join(runs.Wait(), errors.Join(failures...))
			})
		},
	}
	cmd.Flags().Uint64Var(&seed, "seed", 1, "fixes the faults' victims and lengths, and the clients' habits")
	cmd.Flags().IntVar(&parallel, "parallel", 2, "how many clusters to run at once")
	return cmd
}

func (m mutant) run(ctx context.Context, r run) (*check.Result, error) {
	dir := r.dir
	if err := os.Mkdir(dir, 0o700); err != nil {
		return nil, err
	}
	r.schedule, r.patches, r.progress = m.schedule, []rig.Patch{m.patch}, io.Discard
	switch m.schedule[0] {
	case drilled:
		return r.drill(ctx, m.schedule[1])
	case thorough:
		r.schedule, r.races, r.archive, r.forensic = r.schedule[1:], true, true, true
	case grown:
		r.schedule, r.grown, r.patches = r.schedule[1:], true, append(r.patches, rig.BriefAssignments)
	}
	if m.schedule[0] != flooded {
		if last := len(r.schedule) - 1; r.schedule[last] == rig.Leap {
			r.schedule, r.leap = r.schedule[:last], true
		}
		return r.execute(ctx)
	}
	binary, err := rig.Build(ctx, dir, m.patch)
	if err != nil {
		return nil, err
	}
	err = overload.Run(ctx, binary, dir, r.port, []string{"streams"}, io.Discard)
	if !errors.Is(err, overload.ErrMiscounted) {
		return &check.Result{}, err
	}
	return &check.Result{Broken: map[check.Promise][]string{check.Durable: {overload.ErrMiscounted.Error()}}}, nil
}

func (m mutant) report(name string, result *check.Result) error {
	breaches := map[check.Promise]int{}
	for promise, broken := range result.Broken {
		breaches[promise] = len(broken)
	}
	if breaches[m.breaks] == 0 {
		return fmt.Errorf("%s was not caught by %s: %v", name, m.breaks, breaches)
	}
	fmt.Printf("%s: caught, %v\n    %s\n", name, breaches, result.Broken[m.breaks][0])
	return nil
}
