package outlet

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/freezeframe/internal/lib/bubble"
)

type gated struct {
	open chan struct{}
	bytes.Buffer
}

func (g *gated) Write(p []byte) (int, error) {
	<-g.open
	return g.Buffer.Write(p)
}

func TestAStalledReaderHoldsUpOnlyItsFirstCallerAndNoLineCountsAsWritten(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		out := &gated{open: make(chan struct{})}
		var queued bytes.Buffer
		o, began := New(out), time.Now()
		for i := range maxQueued + 100 {
			if _, err := fmt.Fprintln(o.Within(time.Second), i); !errors.Is(err, ErrStalled) {
				t.Fatalf("line %d gives %v", i, err)
			}
			if i < maxQueued {
				fmt.Fprintln(&queued, i)
			}
		}
		if took := time.Since(began); took != time.Second {
			t.Errorf("the callers waited for %v", took)
		}
		close(out.open)
		o.Drain(time.Minute)
		_, err := fmt.Fprintln(io.MultiWriter(&queued, o.Within(time.Second)), "afterwards")
		if err != nil || out.String() != queued.String() {
			t.Errorf("of %d bytes, %d were written: %v", queued.Len(), out.Len(), err)
		}
	})
}

func TestAReaderThatHasGoneIsReported(t *testing.T) {
	reader, pipe := io.Pipe()
	reader.Close()
	if _, err := fmt.Fprintln(New(pipe).Within(time.Minute), "one"); !errors.Is(err, io.ErrClosedPipe) {
		t.Errorf("it gives %v", err)
	}
}

// yielding takes every line at once, but loses its core as a system call may.
type yielding struct{}

func (yielding) Write(p []byte) (int, error) {
	runtime.Gosched()
	return len(p), nil
}

func TestAProcessThatIsShortOfCoresDoesNotBlameTheReader(t *testing.T) {
	// Each busy goroutine keeps the one core for 10 ms or more, so a turn takes far longer than the patience.
	const busy, patience = 8, 8 * time.Millisecond
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var stop atomic.Bool
	var others, callers sync.WaitGroup
	for range busy {
		others.Go(func() {
			for !stop.Load() {
				continue
			}
		})
	}
	o := New(yielding{})
	for caller := range 2 {
		callers.Go(func() {
			for range 3 {
				if _, err := fmt.Fprintln(o.Within(patience), caller); err != nil {
					t.Error(err)
				}
			}
		})
	}
	callers.Wait()
	stop.Store(true)
	others.Wait()
}
