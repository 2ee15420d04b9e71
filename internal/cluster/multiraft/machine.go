package multiraft

import "io"

// Machine is the state that a group's log builds.
type Machine interface {
	// Apply is called in the log's order, from one goroutine. Indexes have
	// gaps. It may keep command but not change it. An error means that the
	// machine's own disk has failed it: the machine is closed and rebuilt from a peer.
	// After a panic, or an error that wraps panics.ErrBug, the copy halts instead.
	Apply(index uint64, command []byte) (result []byte, err error)
	// Durable returns the index up to which all is on the machine's own disk.
	// Replay starts after it, and the log may be cut to it. It is called often, beside Apply.
	Durable() uint64
	// Erased returns the index of the last command that erased something, or 0. The log
	// before it is then not kept for long, even for a copy that is away. It is called between commands.
	Erased() uint64
	// Snapshot returns the state as of a durable index. It runs beside Apply.
	Snapshot() (index uint64, stream io.ReadCloser, err error)
	// Close may be called while readers still hold the machine. They must then get an error or a right answer.
	Close() error
}

// Interruptible is a Machine whose Apply may wait for its disk.
type Interruptible interface {
	// Interrupt is called, beside Apply, once the group stops. Apply must then return soon, if need be with an error. Close follows.
	Interrupt()
}

// Batcher is a Machine that gains by knowing that more commands are at hand.
type Batcher interface {
	// Batch is called with true before some commands that are applied in a row, and with false after them.
	Batch(inBatch bool)
}

// EraAware is a Machine that must know when its group may have gone back in time.
type EraAware interface {
	// NextEntry is called before each entry of the log, also one without a command. The era is 0 until the first vouch, and rises with each.
	NextEntry(index, era uint64)
}

// Ailing is a Machine that goes on applying while it cannot write to its disk. It has to refuse work before long, so it should not lead.
type Ailing interface {
	// Ails reports whether that is so now. It is called often, beside Apply.
	Ails() bool
}

func ails(machine Machine) bool {
	ailing, can := machine.(Ailing)
	return can && ailing.Ails()
}

// Sweeper is a Machine that also hears of erasures that find nothing in it. A copy that was set aside may hold what they are meant for.
type Sweeper interface {
	// Swept returns the index of the last such command, or 0, and whether erased bytes may still be on its disk. It is called between commands.
	Swept() (index uint64, purging bool)
}

// Expirer is a Machine whose data expires.
type Expirer interface {
	// ExpiredIndex returns an index up to which the commands are older than the retention, or 0. The log
	// before it goes as before an erasure. It is called between commands.
	ExpiredIndex() uint64
}

// Machines opens and restores machines.
type Machines interface {
	// Open opens the machine in dir, which exists and may be empty.
	Open(shard uint32, dir string) (Machine, error)
	// Restore fills dir, which exists and is empty, from a snapshot, and syncs it. The directory is renamed before it is opened.
	Restore(dir string, stream io.Reader) error
}

// Incremental is Machines whose copies can fetch only what they lack. Each of its machines is an Answerer.
type Incremental interface {
	// CatchUp makes the machine in dir, which is closed, the same as a peer's, whose Answer ask calls.
	// After an error or a crash the machine is the old one or the new one, and the next call resumes.
	CatchUp(dir string, ask func(request []byte) (io.ReadCloser, error), damaged bool) error
}

// Answerer is a Machine that peers can catch up from.
type Answerer interface {
	// Answer is like Snapshot, for the part that a request names.
	Answer(request []byte) (index uint64, stream io.ReadCloser, err error)
}
