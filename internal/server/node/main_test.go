package node_test

import (
	"flag"
	"testing"
)

// clustersAtOnce is the same on any machine. The tests mostly wait, and many more clusters would stall each other's disks.
const clustersAtOnce = "8"

func TestMain(m *testing.M) {
	if err := flag.Set("test.parallel", clustersAtOnce); err != nil {
		panic(err)
	}
	m.Run()
}
