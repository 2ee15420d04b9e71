package erasure

import (
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/freezeframe/internal/cluster/fanout"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/cborenc"
	"example.com/freezeframe/internal/lib/sleep"
	"example.com/freezeframe/internal/storage/durable"
)

// A vouch can leave a shard with a copy that has missed erasures. So it is treated as a restore is: the shard shows nothing
// until the erasures have been repeated, from records that are sure to have them all.
//
// Before a vouch gives data up, its node tells the others, and each then withholds those shards from agents and registrations. Each repeats the
// list's recent erasures, and those that only its own audit log has. The vouch is settled as soon as one of these holds:
//
//   - The vouched node has found that the vouch was not needed, as its peers came back.
//   - The shard with the list has lost nothing, and some node has repeated the list.
//   - A majority of the nodes has repeated logs that reach back to before the vouch.
//   - An operator has given such logs, as those on standard output cannot be read back, or has said that they are lost.
//
// A node asks the others until then. That also tells one that was away, and the answers spread the settlement.
// From cluster version 8 the shard's own log withholds it too, until its leader has found that no copy's node does.

const (
	lookEvery = 100 * time.Millisecond
	// tellWithin is what a node that hangs adds to a vouch.
	tellWithin = time.Second
	// unreadyFor bounds how long the work keeps the vouched node from being ready. An erasure needs every shard, and one may be lost for good.
	unreadyFor = 30 * time.Second
)

var (
	errRepeating = apierr.New(apierr.Unavailable, "the erasures that a vouch may have undone are being repeated, which needs every shard")
	errNeedsLogs = apierr.New(apierr.Unavailable, "a vouch may have undone erasures, and too few nodes can read back their audit logs, so tickets and registrations wait. "+
		"Collect those of a majority from before the vouch, and run: freezeframe erase repeat --erasures LOG,LOG")
)

// Vouch is one that may undo erasures.
type Vouch struct {
	ID uint64
	// At is in Unix ms.
	At int64
	// Shards are those whose data it gives up. With none, the operator has said that nothing is lost, and only the vouched node checks.
	Shards []uint32
}

// Progress is how far one node has got with a vouch.
type Progress struct {
	// Repeated says that it has repeated the list and its log, and Witness that this log reaches back to before the vouch.
	Repeated, Witness bool
	Settled           bool
}

// duty is a node's record of a vouch. A settled one is kept, so that a node which has been away cannot open it again.
type duty struct {
	Vouch
	Progress
	// Own says that the vouch was for this node, and LostData that it gave some up.
	Own, LostData bool
	// needsLogs says that the nodes have done what they can.
	needsLogs bool
}

// Mender is a running node, as far as Vouches needs it.
type Mender struct {
	Eraser *Eraser
	// Logs returns the paths of its audit files.
	Logs     func() ([]string, error)
	Receipts Receipts
	// Serves says why its copies do not serve, if they do not.
	Serves func() error
	// LeadsList reports whether its copy leads the shard that has the list.
	LeadsList func() bool
	// Spared and SetAside are membership.Host's.
	Spared   func(shards []uint32, vouchedAt time.Time) bool
	SetAside func() []string
	// Reclaimed is fanout.Router's ExpectReclaimed.
	Reclaimed func(ctx context.Context, shards []uint32) error
	// Tell calls Vouches.Hear on a node.
	Tell func(ctx context.Context, node string, v *Vouch) (*Progress, error)
}

// Vouches is a node's duty to mend what vouches may have undone. A file keeps it through a crash.
type Vouches struct {
	path string
	// forgotten is set if the file could not be read, and stands for any vouch that it had.
	forgotten *Vouch
	mender    atomic.Pointer[Mender]
	// withheld is read for every question and registration, so it takes no lock.
	withheld atomic.Pointer[[]uint32]

	mu     sync.Mutex
	duties []*duty
	began  time.Time
	// failure is that of the vouches' own work.
	failure, recheckFailure error
}

// OpenVouches reads the file at a path, if there is one.
func OpenVouches(path string) *Vouches {
	v := &Vouches{path: path, began: time.Now()}
	stored, err := durable.ReadFile(vfs.Default, path)
	if err == nil {
		err = cborenc.Unmarshal(stored, &v.duties)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		// It is damaged, or is the bare note of release 4.0.0. The shards' logs and the other nodes say what must be withheld.
		v.duties, v.forgotten = []*duty{{Own: true, LostData: true}}, &Vouch{ID: rand.Uint64(), At: v.began.UnixMilli()}
	}
	v.publish()
	return v
}

// publish withholds the shards of all vouches until the last is settled. A later one may rest on a list that an earlier one has cut short.
func (v *Vouches) publish() {
	var shards []uint32
	if slices.ContainsFunc(v.duties, (*duty).open) {
		for _, d := range v.duties {
			shards = append(shards, d.Shards...)
		}
	} else {
		for _, d := range v.duties {
			d.Shards = nil
		}
	}
	v.withheld.Store(&shards)
}

func (d *duty) open() bool { return len(d.Shards) > 0 && !d.Settled }

// change edits the duties, and stores them.
func (v *Vouches) change(edit func()) error {
	v.mu.Lock()
	defer v.mu.Unlock()
	edit()
	v.publish()
	return durable.WriteFile(vfs.Default, v.path, cborenc.Marshal(v.duties))
}

// where returns copies of some duties.
func (v *Vouches) where(wanted func(*duty) bool) (found []duty) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, d := range v.duties {
		if wanted(d) {
			found = append(found, *d)
		}
	}
	return found
}

// update changes the duties of which where has returned copies.
func (v *Vouches) update(copies []duty, edit func(*duty)) error {
	return v.change(func() {
		for _, d := range v.duties {
			if slices.ContainsFunc(copies, func(c duty) bool { return c.ID == d.ID }) {
				edit(d)
			}
		}
	})
}

// Begin comes before a vouch for this node is acted on.
func (v *Vouches) Begin(ctx context.Context, now time.Time, shards []uint32) error {
	vouch := Vouch{ID: rand.Uint64(), At: now.UnixMilli(), Shards: shards}
	err := v.change(func() {
		v.duties, v.began = append(v.duties, &duty{Vouch: vouch, Own: true, LostData: len(shards) > 0}), time.Now()
	})
	// A node that is still starting tells the others once it runs.
	if m := v.mender.Load(); m != nil && err == nil && len(shards) > 0 {
		m.tellAll(ctx, &vouch)
	}
	return err
}

// Hear takes on another node's vouch, unless this one knows of it.
func (v *Vouches) Hear(_ context.Context, vouch *Vouch) (Progress, error) {
	same := func(d *duty) bool { return d.ID == vouch.ID }
	if known := v.where(same); len(known) > 0 {
		return known[0].Progress, nil
	}
	return Progress{}, v.change(func() {
		if !slices.ContainsFunc(v.duties, same) {
			v.duties = append(v.duties, &duty{Vouch: *vouch, LostData: true})
		}
	})
}

// tellAll returns the answers of the members that give one, this node included, and how many members there are.
func (m *Mender) tellAll(ctx context.Context, vouch *Vouch) (answers []Progress, members int) {
	ctx, cancel := context.WithTimeout(ctx, tellWithin)
	defer cancel()
	current, _ := m.Eraser.List.Map()
	var mu sync.Mutex
	var telling sync.WaitGroup
	for _, node := range current.Addresses() {
		telling.Go(func() {
			if answer, err := m.Tell(ctx, node, vouch); err == nil {
				mu.Lock()
				defer mu.Unlock()
				answers = append(answers, *answer)
			}
		})
	}
	telling.Wait()
	return answers, len(current.Nodes)
}

// Run does the work whenever it is owed, until ctx ends.
func (v *Vouches) Run(ctx context.Context, m *Mender) {
	v.mender.Store(m)
	// A repeat can wait for a shard that never comes, and the vouch may be settled meanwhile.
	var repeating sync.WaitGroup
	defer repeating.Wait()
	repeating.Go(func() { m.recheck(ctx) })
	repeating.Go(func() { m.spellOutCrowds(ctx) })
	repeating.Go(func() {
		for sleep.For(ctx, lookEvery) {
			if owed := v.where(func(d *duty) bool { return !d.Repeated }); len(owed) > 0 && m.Serves() == nil {
				v.noteFailure(v.repeatOwnLog(ctx, m, owed))
			}
		}
	})
	for sleep.For(ctx, lookEvery) {
		for _, d := range v.where((*duty).open) {
			settled, needsLogs := d.Own && m.Spared(d.Shards, time.UnixMilli(d.At)), false
			if !settled {
				settled, needsLogs = d.weigh(m.tellAll(ctx, &d.Vouch))
			}
			if settled || needsLogs != d.needsLogs {
				v.noteFailure(v.update([]duty{d}, func(d *duty) { d.Settled, d.needsLogs = d.Settled || settled, needsLogs }))
			}
		}
	}
}

// weigh judges a vouch by the members' answers.
func (d *duty) weigh(answers []Progress, members int) (settled, needsLogs bool) {
	witnesses, atWork := 0, false
	for _, a := range answers {
		if a.Witness {
			witnesses++
		}
		listSuffices := a.Repeated && !slices.Contains(d.Shards, fanout.ListShard)
		settled, atWork = settled || a.Settled || listSuffices, atWork || !a.Repeated
	}
	settled = settled || witnesses > members/2
	return settled, !settled && !atWork
}

func (v *Vouches) repeatOwnLog(ctx context.Context, m *Mender, owed []duty) error {
	for _, d := range owed {
		// No vouch may be settled while a home still lacks lanes that another shard holds.
		if err := m.Reclaimed(ctx, d.Shards); err != nil {
			return err
		}
	}
	own, err := m.ownRecords()
	if err != nil {
		return err
	}
	lostData := slices.ContainsFunc(owed, func(d duty) bool { return d.LostData })
	if err := m.Eraser.Redo(ctx, own, lostData); err != nil {
		return err
	}
	members, _ := m.Eraser.List.Map()
	return v.update(owed, func(d *duty) { d.Repeated, d.Witness = true, len(own.marksBefore(members.Cluster, d.At)) > 0 })
}

// Withheld says why a shard may neither be read nor take registrations, if that is so.
func (v *Vouches) Withheld(shard uint32) error {
	if !slices.Contains(*v.withheld.Load(), shard) {
		return nil
	}
	if len(v.where(func(d *duty) bool { return d.open() && d.needsLogs })) > 0 {
		return errNeedsLogs
	}
	return errRepeating
}

// withheldShards lists those of the vouches that are open. An edge has no Vouches.
func (v *Vouches) withheldShards() []uint32 {
	if v == nil {
		return nil
	}
	return *v.withheld.Load()
}

// Withholds answers the leader of a shard that a vouch holds, who asks before it lets the shard serve.
// A node that may have forgotten that vouch takes it for one that gave data up.
func (v *Vouches) Withholds(ctx context.Context, shard *uint32) (_ bool, err error) {
	if v.forgotten != nil {
		vouch := *v.forgotten
		vouch.ID, vouch.Shards = vouch.ID+uint64(*shard), []uint32{*shard}
		_, err = v.Hear(ctx, &vouch)
	}
	return v.Withheld(*shard) != nil, err
}

// Ready fails for a while after a vouch for this node has given data up, until the erasures are repeated.
func (v *Vouches) Ready() error {
	v.mu.Lock()
	defer v.mu.Unlock()
	atWork := func(d *duty) bool { return d.Own && d.LostData && !d.Repeated }
	if time.Since(v.began) < unreadyFor && slices.ContainsFunc(v.duties, atWork) {
		return errRepeating
	}
	return nil
}

func (v *Vouches) noteFailure(err error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.failure = err
}

// Failure says what keeps the work from being done, if anything does.
func (v *Vouches) Failure() error {
	if shards := *v.withheld.Load(); len(shards) > 0 {
		return v.Withheld(shards[0])
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	return errors.Join(v.failure, v.recheckFailure)
}
