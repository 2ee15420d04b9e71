package overload

import "testing"

func TestTheNodesAreConfinedToTheTrialsOwnCores(t *testing.T) {
	for cores, want := range map[int]string{1: "31", 2: "22,31", 4: "20,22,31"} {
		if got := lastCores([]uint64{20, 22, 31}, cores); got != want {
			t.Errorf("%d cores are %s, want %s", cores, got, want)
		}
	}
}
