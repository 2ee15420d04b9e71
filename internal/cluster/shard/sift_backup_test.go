package shard_test

import (
	"io"
	"testing"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lib/apierr"
)

// It may come to the lane's packs after they have been overwritten, and would take the later meeting for erased.
func TestABackupFailsThatASiftHasOvertaken(t *testing.T) {
	r, _, _ := twoMeetings(t)
	s := r.shards[0]
	backUp := func(meanwhile func()) error {
		r.sealAndPurge(s)
		_, stream, err := s.WholeSnapshot(t.Context())
		defer must(stream, err).Close()
		meanwhile()
		_, err = io.Copy(io.Discard, stream)
		return err
	}
	if err := backUp(func() { r.sift("room", start) }); !apierr.Is(err, apierr.Unavailable) {
		t.Errorf("the backup gives %v", err)
	}
	if err := backUp(func() {}); err != nil {
		t.Errorf("the next gives %v", err)
	}
}

func TestASiftThatAThinBackupHasOvertakenDoesNothing(t *testing.T) {
	r, _, _ := twoMeetings(t)
	s, stale := r.shards[0], r.sifting("room", 0, start)
	r.runTo(r.now + 500) // past the upgrade, which counts as a thin backup
	if s.do(command.KindFreeze, &command.Freeze{Backup: 1, Until: r.now + 1000, Thin: true}); !s.do(command.KindSift, stale).Outdated {
		t.Errorf("the room is left with %q", r.lines("room"))
	}
}
