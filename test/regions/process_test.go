package regions_test

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"example.com/freezeframe/internal/lib/bubble"
)

const inOwnProcess = "FREEZEFRAME_TEST_OWN_PROCESS"

// simulate runs a test in a bubble, in a process of its own. Nodes share caches and coders that last as long as
// their process, whose goroutines no bubble could wait for, and whose channels no second bubble could use.
func simulate(t *testing.T, test func(*testing.T)) {
	if os.Getenv(inOwnProcess) == "" {
		t.Parallel()
		only := "^" + strings.ReplaceAll(t.Name(), "/", "$/^") + "$"
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.timeout=8m", "-test.run="+only) //nolint:gosec // it is this test
		child.Env = append(os.Environ(), inOwnProcess+"=1")
		if output, err := child.CombinedOutput(); err != nil {
			t.Errorf("%v:\n%s", err, output)
		}
		return
	}
	bubble.Test(t, func(t *testing.T) {
		returned := false
		t.Cleanup(func() {
			if returned && !t.Failed() {
				os.Exit(0)
			}
		})
		test(t)
		returned = true
	})
}
