package background

import (
	"os"
	"runtime"
	"sync"
	"syscall"
)

// pipe is one that Go's poller watches.
type pipe struct {
	in      syscall.RawConn
	out     *os.File
	scratch [1]byte
}

// A pipe that the pool drops is closed by the collector.
var pipes = sync.Pool{New: func() any {
	in, out, err := os.Pipe()
	if err != nil {
		return nil
	}
	raw, _ := in.SyscallConn() // it fails only for a nil file
	return &pipe{in: raw, out: out}
}}

// GiveWay returns once all goroutines that can run have, those whose sockets are ready included, or after about 10 ms.
//
// runtime.Gosched would not do: while any goroutine is runnable Go looks at the network only every 10 ms, and then
// queues what it finds last. So this waits for the poller too, which Go asks as soon as nothing else is runnable.
func GiveWay() {
	p, ok := pipes.Get().(*pipe)
	if !ok { // out of descriptors
		runtime.Gosched()
		return
	}
	defer pipes.Put(p)
	written := false
	_ = p.in.Read(func(fd uintptr) bool { // false waits for the poller
		if written {
			_, _ = syscall.Read(int(fd), p.scratch[:])
			return true
		}
		_, err := p.out.Write(p.scratch[:])
		written = true
		return err != nil
	})
}
