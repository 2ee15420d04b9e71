package history_test

import (
	"testing"
	"time"
)

// patience is far more than anything here takes on a busy machine, so only a hang uses it up.
const patience = 2 * time.Minute

// ends returns what a call returns, and fails the test if that hangs.
func ends(t *testing.T, what string, call func() error) error {
	t.Helper()
	done := make(chan error, 1)
	go func() { done <- call() }()
	select {
	case err := <-done:
		return err
	case <-time.After(patience):
		t.Fatalf("%s hangs", what)
		return nil
	}
}
