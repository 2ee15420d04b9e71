package shard

import (
	"strings"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/cluster/shard/table"
	"example.com/freezeframe/internal/lib/cborenc"
)

// signOutPrefix and a sign-in's id hold when its cookie expires.
const signOutPrefix = "V"

// signOut also forgets the sign-outs that no longer matter, so there are never more than a shift's.
func (s *Shard) signOut(c *command.SignOut) (command.Result, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	earlier, err := s.table.Under(signOutPrefix)
	for key, value := range earlier {
		var until int64
		if cborenc.Unmarshal(value, &until) == nil && until < s.counters.Timekeeper.LogTime.Now {
			s.table.Delete(key)
		}
	}
	s.table.Put(signOutPrefix+c.ID, c.Until)
	return command.Result{}, err
}

func (s *Shard) signOuts() (all []command.SignOut, _ error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	err := table.EachFrom(s.table, signOutPrefix, signOutPrefix, func(key string, until *int64) bool {
		all = append(all, command.SignOut{ID: strings.TrimPrefix(key, signOutPrefix), Until: *until})
		return true
	})
	return all, err
}

// SignedOut reports whether a sign-in to the console was ended.
func (s *Shard) SignedOut(id string) (ended bool, err error) {
	err = s.read(func() error {
		s.mu.Lock()
		defer s.mu.Unlock()
		ended, err = s.table.Get(signOutPrefix+id, new(int64))
		return err
	})
	return ended, err
}
