// Package knownbug marks a test as expected to fail.
package knownbug

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

// showing is set in the process that runs a marked test's body.
const showing = "FREEZEFRAME_SHOW_KNOWN_BUGS"

// Expect runs the calling top-level test in another process, and fails t unless that run fails and prints symptom.
// So the test fails once its bug is gone. It returns true if the caller has nothing left to do:
//
//	if knownbug.Expect(t, "the verdict changed") {
//		return
//	}
func Expect(t *testing.T, symptom string) bool {
	t.Helper()
	if os.Getenv(showing) != "" {
		return false
	}
	run := exec.CommandContext(t.Context(), os.Args[0], "-test.timeout=8m", "-test.run=^"+regexp.QuoteMeta(t.Name())+"$")
	run.Env = append(os.Environ(), showing+"=1")
	switch out, err := run.CombinedOutput(); {
	case err == nil:
		t.Error("the bug is gone: remove this test's mark, and its line in docs/known-issues.md")
	case !strings.Contains(string(out), symptom):
		t.Errorf("the test failed without %q, so not of the known bug: %v\n%s", symptom, err, out)
	}
	return true
}
