package multiraft

import (
	"testing"

	"example.com/freezeframe/internal/cluster/placement"
)

func TestReadIndex(t *testing.T) {
	from := func(self placement.ReplicaID, members, index uint64, voters int) Known {
		return Known{Self: self, Members: members, Index: index, Voters: voters}
	}
	shown := func(k Known, index uint64) Known {
		k.Shown = index
		return k
	}
	for name, test := range map[string]struct {
		answers []Known
		want    uint64
	}{
		"nobody":                         {nil, 0},
		"one of three":                   {[]Known{from(1, 1, 9, 3)}, 0},
		"one of three, twice":            {[]Known{from(1, 1, 8, 3), from(1, 1, 9, 3)}, 0},
		"two of three":                   {[]Known{from(1, 1, 9, 3), from(2, 1, 7, 3)}, 9},
		"all three":                      {[]Known{from(1, 1, 9, 3), from(2, 1, 7, 3), from(3, 1, 8, 3)}, 8},
		"with different members":         {[]Known{from(1, 1, 5, 3), from(2, 4, 9, 3)}, 0},
		"one that has left":              {[]Known{from(1, 1, 5, 3), from(2, 4, 9, 3), from(3, 4, 8, 3)}, 9},
		"one of two":                     {[]Known{from(1, 1, 9, 2)}, 0},
		"all say what they have shown":   {[]Known{shown(from(1, 1, 9, 3), 4), shown(from(2, 1, 9, 3), 6), shown(from(3, 1, 9, 3), 5)}, 6},
		"two say":                        {[]Known{shown(from(1, 1, 9, 3), 4), shown(from(2, 1, 9, 3), 6), from(3, 1, 9, 3)}, 9},
		"one of those that say has left": {[]Known{shown(from(1, 1, 9, 3), 4), shown(from(2, 4, 9, 3), 6), shown(from(3, 4, 9, 3), 5)}, 9},
		"alone":                          {[]Known{from(1, 1, 9, 1)}, 9},
	} {
		if got, ok := ReadIndex(test.answers); got != test.want || ok != (test.want != 0) {
			t.Errorf("%s: got %d and %v, want %d", name, got, ok, test.want)
		}
	}
}
