package history_test

import (
	"math/rand/v2"
	"testing"
)

const lostCommits = 20

// fork returns the copy that a vouch goes on with. It has a block of lanes 0 and 1. The lost copy has archived that,
// and many commits later a secret in a lane.
func fork(t *testing.T, lane uint64) (survivor *replica, want contents, secret string) {
	archive, secret := newShelf(t), noise(rand.New(rand.NewPCG(1, 1)), 40)
	lost, survivor := archive.replica(t), archive.replica(t)
	for _, r := range []*replica{lost, survivor} {
		c := begin(r.Store, empty())
		c.add(t, 0, stretch(1), "kept")
		c.add(t, 1, stretch(1), "before")
		want = c.finish(t)
	}
	must(t, archive.pass(2, lost))
	c := begin(lost.Store, idle(t, lost, want, lostCommits))
	c.add(t, lane, stretch(2), secret)
	c.finish(t)
	must(t, archive.pass(2, lost))
	if len(archive.holders(t, secret)) != 1 {
		t.Fatal("the search cannot find the secret in the archive")
	}
	archive.committed = survivor
	return survivor, want, secret
}

func idle(t *testing.T, r *replica, has contents, commits int) contents {
	for range commits {
		has = begin(r.Store, has).finish(t)
	}
	return has
}

func TestAnErasureReachesThePacksOfCommitsThatAVouchGaveUp(t *testing.T) {
	// The new log may have passed the pack before any copy looks at it.
	for _, commits := range []int{0, 2 * lostCommits} {
		r, want, secret := fork(t, 1)
		c := begin(r.Store, want)
		c.drop(1)
		want = idle(t, r, c.finish(t), commits)
		must(t, r.shelf.pass(2, r))
		if found := r.shelf.holders(t, secret); len(found) > 0 {
			t.Errorf("after %d commits, the lane is still in %v", commits, found)
		}
		expect(t, r.Store, want)
	}
}

func TestThePacksOfCommitsThatAVouchGaveUpHoldUpNoLaterOne(t *testing.T) {
	r, want, _ := fork(t, 1)
	c := begin(r.Store, want)
	c.add(t, 1, stretch(2), "after the vouch")
	want = c.finish(t)
	must(t, r.shelf.pass(8, r))
	if r.segmentBytes() > 0 {
		t.Error("the blocks have not left the disk")
	}
	r.restart()
	expect(t, r.Store, want)
}

// The copy is only behind, and the lane that it has emptied will have blocks again.
func TestACopyWaitsForAPackThatItsGroupHasCommitted(t *testing.T) {
	archive := newShelf(t)
	leader, behind := archive.replica(t), archive.replica(t)
	archive.committed = leader
	wants := map[*replica]contents{leader: empty(), behind: empty()}
	commit := func(edit func(*change), replicas ...*replica) {
		for _, r := range replicas {
			c := begin(r.Store, wants[r])
			edit(c)
			wants[r] = c.finish(t)
		}
	}
	again := func(c *change) { c.add(t, 1, stretch(3), "again") }
	commit(func(c *change) { c.add(t, 1, stretch(1), "emptied") }, leader, behind)
	commit(func(c *change) { c.drop(1) }, leader, behind)
	commit(again, leader)
	must(t, archive.pass(8, leader, behind))
	commit(again, behind)
	must(t, archive.pass(8, leader, behind))
	for r, want := range wants {
		expect(t, r.Store, want)
	}
	if len(archive.packs()) != 1 || behind.segmentBytes() > 0 {
		t.Errorf("the archive has %v, and the copy %d bytes", archive.packs(), behind.segmentBytes())
	}
}

// Nothing that is left says whose that lane was, so it goes without an erasure.
func TestARoomThatOnlyLostCopiesHadLeavesTheArchive(t *testing.T) {
	for _, commits := range []int{0, 2 * lostCommits} {
		for _, idIsReused := range []bool{false, true} {
			r, want, secret := fork(t, 2)
			if idIsReused {
				c := begin(r.Store, want)
				c.add(t, 2, stretch(5), "another room")
				want = c.finish(t)
			}
			want = idle(t, r, want, commits)
			must(t, r.shelf.pass(8, r))
			if found := r.shelf.holders(t, secret); len(found) > 0 {
				t.Errorf("after %d commits, the lane is still in %v", commits, found)
			}
			r.restart()
			expect(t, r.Store, want)
		}
	}
}

// It is the lost copy that runs on here, and takes the packs of the new log for those of another history.
func TestACopyThatAVouchLeftOutOverwritesNothing(t *testing.T) {
	archive := newShelf(t)
	leftOut, current := archive.replica(t), archive.replica(t)
	idle(t, leftOut, empty(), lostCommits)
	c := begin(current.Store, empty())
	c.add(t, 1, stretch(1), "after the vouch")
	want := c.finish(t)
	must(t, archive.pass(8, current))
	if current.segmentBytes() > 0 {
		t.Fatal("the archive does not have the only copy")
	}
	must(t, archive.pass(8, leftOut))
	current.restart()
	expect(t, current.Store, want)
}
