package crowd

import (
	"maps"
	"slices"
	"testing"
)

func TestDialsPassOverServersThatAreDown(t *testing.T) {
	for name, c := range map[string]struct {
		down []int
		want []string
	}{
		"none":              {nil, []string{"a"}},
		"the one wanted":    {[]int{0}, []string{"b", "c"}},
		"all the preferred": {[]int{0, 1, 2}, []string{"x", "y"}},
		"all":               {[]int{0, 1, 2, 3, 4}, []string{"a"}},
	} {
		d, err := newDialer([]string{"http://a", "http://b", "http://c"}, []string{"http://x", "http://y"}, nil)
		if err != nil {
			t.Fatal(err)
		}
		for _, i := range c.down {
			d.targets[i].down.Store(true)
		}
		chosen := map[string]bool{}
		for range 200 {
			chosen[d.choose(0).url.Hostname()] = true
		}
		if got := slices.Sorted(maps.Keys(chosen)); !slices.Equal(got, c.want) {
			t.Errorf("with %s down, dials go to %v", name, got)
		}
	}
}
