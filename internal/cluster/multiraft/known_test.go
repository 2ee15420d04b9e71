package multiraft

import (
	"testing"

	"example.com/freezeframe/internal/cluster/placement"
)

func TestReadIndex(t *testing.T) {
	from := func(self placement.ReplicaID, members, index uint64, voters int) Known {
		return Known{Self: self, Members: members, Index: index, Voters: voters}
	}
	for name, test := range map[string]struct {
		answers []Known
		want    uint64
	}{
		"nobody":                 {nil, 0},
		"one of three":           {[]Known{from(1, 1, 9, 3)}, 0},
		"one of three, twice":    {[]Known{from(1, 1, 8, 3), from(1, 1, 9, 3)}, 0},
		"two of three":           {[]Known{from(1, 1, 9, 3), from(2, 1, 7, 3)}, 9},
		"all three":              {[]Known{from(1, 1, 9, 3), from(2, 1, 7, 3), from(3, 1, 8, 3)}, 8},
		"with different members": {[]Known{from(1, 1, 5, 3), from(2, 4, 9, 3)}, 0},
		"one that has left":      {[]Known{from(1, 1, 5, 3), from(2, 4, 9, 3), from(3, 4, 8, 3)}, 9},
		"one of two":             {[]Known{from(1, 1, 9, 2)}, 0},
		"alone":                  {[]Known{from(1, 1, 9, 1)}, 9},
	} {
		if got, ok := ReadIndex(test.answers); got != test.want || ok != (test.want != 0) {
			t.Errorf("%s: got %d and %v, want %d", name, got, ok, test.want)
		}
	}
}
