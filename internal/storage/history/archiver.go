package history

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"example.com/freezeframe/internal/storage/objectstore"
)

const (
	// transferWithin bounds one step, which moves a pack at most.
	transferWithin = 15 * time.Minute
	// renewWithin is ample for the few small objects with which a round begins.
	renewWithin = 30 * time.Second
	// surveyEvery, in ms, is how often the archive's list of packs is compared with the catalog's.
	surveyEvery = 3_600_000
	// readOnlyRoundEvery is short, as an operator awaits the first. The later ones make no request between surveys, unless the last has failed.
	readOnlyRoundEvery = 2 * time.Second
	// standInAfter periods with no new pack, a follower does the leader's work.
	standInAfter = 3
)

// Archiver moves a store's blocks to the archive, and later has them expire or be erased there.
//
// A shard's copies agree on its packs through the archive alone, and on the archive by its roll. Each pack takes the next number, by a write that fails if
// the number is taken. Each copy reads every pack, and lets go of only those blocks that it has itself found there, twice:
// when the pack is new, and just before they leave the disk. What it has lost by then is written again, and what it lacks goes into a later one.
type Archiver struct {
	store   *Store
	cluster uint64
	// waitingSince is when this copy last saw a new pack, or had nothing to archive. It is the log's time, like the next.
	waitingSince, surveyed int64
	// reach is the latest commit in the packs that this archiver has seen.
	reach uint64
	// refills counts, by pack, the attempts that have found it damaged.
	refills map[uint64]int
	// searchedAt is the last pack as of the last search for blocks that the archive lacks.
	searchedAt uint64
	// tried is the key of the last pack that was written, or found to be taken.
	tried string
	// forgotten packs still have extents in the catalog.
	forgotten int
	// strangers are forgotten packs that were not the ones that this copy knew, and so are for the others to delete.
	strangers map[uint64]bool
	// absent packs were lost when an erasure last looked for them. Their extents wait, uncounted, in case they are put back.
	absent map[uint64]bool
	// unswept has the inherited folders, and whether each may hold orphans.
	unswept map[uint64]bool
	owners  owners
	status  ArchiveStatus
	// undated has when each forgotten pack was first found too damaged to show its age.
	undated     map[string]int64
	originNoted bool
	stepDue     atomic.Pointer[time.Time]
}

// ArchiveStatus is what an Archiver knows after a round.
type ArchiveStatus struct {
	// Bytes are in the archive, and BacklogBytes are waiting to go there.
	Bytes, BacklogBytes int64
	// Damaged counts the packs that have failed their check so far, and Missing those that the last survey did not find whole.
	Damaged, Missing int
	// Unerased counts the extents that have yet to be overwritten.
	Unerased int
	// Inherited lists the folders that have packs of this store and belong to another cluster. Nothing in them is erased or deleted.
	Inherited []uint64
	// Overdue counts their packs that have expired.
	Overdue int
	// Orphans counts their packs from after the backup, which may have any room.
	Orphans int
}

// NewArchiver returns the archiver of a store that was opened with an Archive. It is for one goroutine.
func (s *Store) NewArchiver(cluster uint64) *Archiver {
	return &Archiver{
		store: s, cluster: cluster, refills: map[uint64]int{}, strangers: map[uint64]bool{}, absent: map[uint64]bool{}, undated: map[string]int64{}, unswept: s.inheritedFolders(cluster),
		owners: owners{store: s, cluster: cluster, roll: roll{store: s, cluster: cluster}, foreign: map[uint64]bool{}},
	}
}

// period is how long blocks wait for a pack that is not full. It is a small part of the time that they stay on the disks.
func (a *Archive) period() time.Duration { return min(time.Hour, max(time.Second, a.keepLocal/4)) }

// RoundEvery is how often to call Archiver.Round.
func (a *Archive) RoundEvery() time.Duration {
	if a.ReadOnly {
		return min(readOnlyRoundEvery, a.period()/4)
	}
	return min(time.Minute, a.period()/4)
}

// Round does all that is due at a time of the log. What fails is tried again by the next round.
func (a *Archiver) Round(ctx context.Context, now int64, leads bool) (ArchiveStatus, error) {
	if a.store.archive.ReadOnly {
		if a.status.Missing > 0 {
			a.surveyed = 0 // their owner may only have let them expire before this store has
		}
		err := a.survey(ctx, now) // which deletes only where it leads
		return a.status, err
	}
	a.owners.leads = leads
	var sure bool
	err := a.step(ctx, func(ctx context.Context) (err error) {
		a.stepDue.Store(new(time.Now().Add(renewWithin)))
		sure, err = a.owners.renew(ctx, now)
		return err
	})
	if sure {
		err = errors.Join(a.fill(ctx, now, leads), a.erase(ctx, now, leads), a.deleteOrphans(ctx, now), a.expire(ctx, now), a.refill(ctx, now), a.survey(ctx, now))
	} else {
		_, uncounted := a.unerased()
		err = errors.Join(err, uncounted)
	}
	a.status.Bytes, a.status.Overdue, a.status.Inherited = 0, 0, slices.Sorted(maps.Keys(a.owners.foreign))
	for _, p := range a.store.packs.Load().byID {
		a.status.Bytes += p.size
		if a.owners.foreign[p.cluster] && p.due <= a.store.expired.Load() {
			a.status.Overdue++
		}
	}
	var closed error
	a.status.BacklogBytes, closed = a.store.backlogBytes()
	return a.status, errors.Join(err, closed)
}

// Hangs reports whether a call to the archive is long overdue. One to a mount cannot be cancelled, so its round may never end.
// Any goroutine may ask.
func (a *Archiver) Hangs() bool {
	due := a.stepDue.Load()
	return due != nil && time.Now().After(*due)
}

func (a *Archiver) step(ctx context.Context, do func(context.Context) error) error {
	a.stepDue.Store(new(time.Now().Add(transferWithin)))
	defer a.stepDue.Store(nil)
	ctx, cancel := context.WithTimeout(ctx, transferWithin)
	defer cancel()
	return do(ctx)
}

// fill takes turns at writing packs and freeing the disk, until neither is due.
func (a *Archiver) fill(ctx context.Context, now int64, leads bool) error {
	for more := true; more; {
		err := a.discover(ctx, now)
		if errors.Is(err, errAhead) {
			return a.release(ctx, now)
		}
		err = errors.Join(err, a.release(ctx, now))
		if err == nil {
			more, err = a.uploadIfDue(ctx, now, leads)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// discover links the packs that are new to this copy, and mends those that another has asked for.
func (a *Archiver) discover(ctx context.Context, now int64) error {
	s := a.store
	var listed []objectstore.Info
	err := a.step(ctx, func(ctx context.Context) (err error) {
		listed, err = s.listFolder(ctx, a.cluster, s.packKey(a.cluster, s.packs.Load().last))
		return err
	})
	var unmended error
	for _, object := range listed {
		name := path.Base(object.Key)
		if id, isPack := numberOf(strings.TrimSuffix(name, packSuffix), ""); isPack && err == nil {
			err = a.step(ctx, func(ctx context.Context) error { return a.link(ctx, id, now) })
		} else if id, isRequest := numberOf(name, mendPrefix); isRequest {
			unmended = errors.Join(unmended, a.mendAsAsked(ctx, id, now))
		}
	}
	return errors.Join(err, unmended)
}

// link fails after it has linked a pack that is damaged, so that an archive that damages everything gets one pack a round.
func (a *Archiver) link(ctx context.Context, id uint64, now int64) error {
	r, err := a.store.readPack(ctx, a.cluster, id, nil)
	givenUp := errors.Is(err, errAhead)
	if givenUp {
		r, err = a.store.readGivenUp(ctx, a.cluster, id, r.lastCommit)
	} else if err == nil {
		err = a.store.markGivenUp(ctx, &r)
	}
	if err == nil {
		err = a.store.link(a.cluster, id, &r, now)
	}
	if err != nil {
		return err
	}
	if !givenUp {
		a.reach, a.waitingSince = max(a.reach, r.lastCommit), now
	}
	if r.damage != nil {
		a.status.Damaged++
	}
	return repacking(r.damage)
}

func repacking(damage error) error {
	if damage == nil {
		return nil
	}
	return fmt.Errorf("%w; what it lacks stays on the disks, and goes into another pack", damage)
}

func (a *Archiver) release(ctx context.Context, now int64) error {
	s, all := a.store, a.store.packs.Load()
	for _, id := range all.ids() {
		if p := all.byID[id]; p.linked == 0 || now < p.linked+s.archive.keepLocal.Milliseconds() || p.due <= s.expired.Load() {
			continue
		}
		err := a.step(ctx, func(ctx context.Context) error {
			r, err := a.check(ctx, id, now)
			if err != nil {
				return err
			}
			return errors.Join(s.release(id, &r), repacking(r.damage))
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// uploadIfDue reports whether there is a new pack, by this copy or by one that was quicker.
func (a *Archiver) uploadIfDue(ctx context.Context, now int64, leads bool) (bool, error) {
	s := a.store
	waiting, err := s.backlogBytes()
	if waiting == 0 || a.waitingSince == 0 {
		a.waitingSince = now
	}
	last, waited := s.packs.Load().last, time.Duration(now-a.waitingSince)*time.Millisecond
	if err != nil || last == a.searchedAt && waiting < packBytes && waited < s.archive.period() {
		return false, err // which spares most rounds the search
	}
	a.searchedAt = last
	b, err := s.backlog(now)
	if len(b.blocks) == 0 {
		a.waitingSince = now
	}
	if err != nil || len(b.blocks) == 0 {
		return false, err
	}
	switch {
	case leads && (b.full || waited >= s.archive.period()), waited >= standInAfter*s.archive.period():
	case leads:
		return false, nil
	default:
		// The leader has passed these by, because it has cut them differently.
		b.blocks = slices.DeleteFunc(b.blocks, func(b stored) bool { return b.Index > a.reach })
		if len(b.blocks) == 0 {
			return false, nil
		}
	}
	key := s.packKey(a.cluster, last+1)
	if key == a.tried {
		a.tried = ""
		return false, fmt.Errorf("the archive does not list %s, although a write of it succeeded or met another", key)
	}
	err = a.step(ctx, func(ctx context.Context) error {
		if err := a.owners.prepare(ctx, now); err != nil {
			return err
		}
		return s.upload(ctx, key, b.blocks)
	})
	if err != nil && !errors.Is(err, objectstore.ErrConflict) {
		return false, err
	}
	a.tried = key
	return true, nil
}

// survey looks for packs that the archive has lost, and for expired ones that it has again.
func (a *Archiver) survey(ctx context.Context, now int64) error {
	if now < a.surveyed+min(surveyEvery, a.store.archive.period().Milliseconds()*10) {
		return nil
	}
	s, all := a.store, a.store.packs.Load()
	clusters, sizes := map[uint64]bool{}, map[string]int64{}
	for _, p := range all.byID {
		if p.due > s.expired.Load() && !p.spare {
			clusters[p.cluster] = true
		}
	}
	if all.home.cluster == a.cluster && all.last > 0 {
		clusters[a.cluster] = true
	}
	var undeleted error
	for cluster := range maps.Keys(clusters) {
		err := a.step(ctx, func(ctx context.Context) error {
			listed, err := s.listFolder(ctx, cluster, "")
			for _, object := range listed {
				sizes[object.Key] = object.Size
			}
			if cluster == a.cluster && a.owners.leads {
				undeleted = a.expireForgotten(ctx, cluster, listed, now)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	for folder := range a.unswept {
		if a.owners.leads {
			undeleted = errors.Join(undeleted, a.step(ctx, func(ctx context.Context) error { return a.expireInherited(ctx, folder, now) }))
		}
	}
	var missing []string
	for id, p := range all.byID {
		if key := s.packKey(p.cluster, id); sizes[key] != p.size && p.due > s.expired.Load() && !p.spare {
			missing = append(missing, key)
		}
	}
	a.surveyed, a.status.Missing = now, len(missing)
	if len(missing) > 0 {
		return fmt.Errorf("%d packs are missing from the archive or have the wrong size, such as %s", len(missing), slices.Min(missing))
	}
	return undeleted
}
