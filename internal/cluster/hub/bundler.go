package hub

import (
	"context"
	"slices"
	"sync"
	"time"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/storage/wal"
)

const (
	// A bundle of reports is no larger than one gateway's entry may be. One of heartbeats is so small that an overloaded leader lets it pass.
	reportsBytes, heartbeatsBytes = 512 << 10, 2 << 10
	// mostHeld bytes may wait or be in flight. Edges take any more to the shards themselves.
	mostHeld = 128 << 20
	// A bundle has the earliest of its commands' deadlines, so a command that has under leastTry left is not taken.
	leastTry = 500 * time.Millisecond
)

var (
	errKind   = apierr.New(apierr.Invalid, "a hub takes only a gateway's reports and heartbeats, for a shard")
	errStale  = apierr.New(apierr.Unavailable, "the command reached the hub too late, or the two clocks disagree")
	errFull   = apierr.New(apierr.Unavailable, "the hub holds too much already")
	errResult = apierr.New(apierr.Internal, "the shard's answer does not fit the bundle that it was sent")
)

// Shards is the node's dispatch.Client.
type Shards interface {
	SplitProposal(body []byte) (shard uint32, command []byte, err error)
	ProposePatiently(ctx context.Context, shard uint32, command []byte) ([]byte, error)
	Led(shard uint32) bool
}

// Bundler is a node's part. It gathers commands until the next beat of the logs.
type Bundler struct {
	shards Shards

	mu   sync.Mutex
	open map[bundleKey]*bundle
	held int
}

type bundleKey struct {
	shard uint32
	kind  command.Kind
}

func (k bundleKey) limit() int {
	if k.kind == command.KindHeartbeat {
		return heartbeatsBytes
	}
	return reportsBytes
}

type bundle struct {
	entry    []byte
	answers  []func([]byte, error)
	held     int
	deadline time.Time
}

// NewBundler returns a bundler. Its work ends when shards is closed.
func NewBundler(shards Shards) *Bundler {
	return &Bundler{shards: shards, open: map[bundleKey]*bundle{}}
}

// Handle is the rpc.InlineHandler of Method.
func (b *Bundler) Handle(body []byte, answer func([]byte, error)) {
	deadline, proposal := splitDeadline(body)
	shard, entry, err := b.shards.SplitProposal(proposal)
	left := min(time.Until(deadline), longestTry)
	switch {
	case err != nil:
	case shard == placement.Directory || !command.IsGateways(entry):
		err = errKind
	case left < leastTry:
		err = errStale
	default:
		err = b.add(bundleKey{shard, command.Kind(entry[1])}, entry, time.Now().Add(left), answer)
	}
	if err != nil {
		answer(nil, err)
	}
}

func (b *Bundler) add(key bundleKey, entry []byte, deadline time.Time, answer func([]byte, error)) error {
	const lengthBytes = 4
	size := len(entry) + lengthBytes
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.held+size > mostHeld {
		return errFull
	}
	if len(b.open) == 0 {
		time.AfterFunc(wal.Beat-(time.Duration(time.Now().UnixNano())+bundlesAhead)%wal.Beat, b.sendAll)
	}
	open := b.open[key]
	if open != nil && len(open.entry)+size > key.limit() {
		go b.send(key.shard, open)
		open = nil
	}
	if open == nil {
		open = &bundle{entry: command.NewBundle(), deadline: deadline}
		b.open[key] = open
	}
	if deadline.Before(open.deadline) {
		open.deadline = deadline
	}
	open.entry, open.answers = command.AppendBundled(open.entry, entry), append(open.answers, answer)
	open.held, b.held = open.held+size, b.held+size
	return nil
}

func (b *Bundler) sendAll() {
	b.mu.Lock()
	defer b.mu.Unlock()
	for key, open := range b.open {
		go b.send(key.shard, open)
	}
	clear(b.open)
}

func (b *Bundler) send(shard uint32, full *bundle) {
	results, err := b.propose(shard, full)
	b.mu.Lock()
	b.held -= full.held
	b.mu.Unlock()
	for i, answer := range full.answers {
		if err != nil {
			answer(nil, err)
		} else {
			answer(results[i], nil)
		}
	}
}

func (b *Bundler) propose(shard uint32, full *bundle) ([][]byte, error) {
	ctx, cancel := context.WithDeadline(context.Background(), full.deadline)
	defer cancel()
	result, _, err := proposeWhileLed(ctx, b.shards, shard, full.entry)
	if err != nil {
		return nil, err
	}
	results := slices.Collect(command.Bundled(result))
	if len(results) != len(full.answers) {
		return nil, errResult
	}
	return results, nil
}
