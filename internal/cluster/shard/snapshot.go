package shard

import (
	"context"
	"errors"
	"io"

	"example.com/freezeframe/internal/lib/apierr"
)

// Snapshot streams the shard as of its last checkpoint, for a backup or a peer.
func (s *Shard) Snapshot() (uint64, io.ReadCloser, error) { return s.sending(s.store.Snapshot()) }

// WholeSnapshot is Snapshot with the blocks that the archive holds.
func (s *Shard) WholeSnapshot(ctx context.Context) (uint64, io.ReadCloser, error) {
	_, retention, _ := s.KeptUnder()
	outlived := func() int64 { return s.LogTime().Now - retention }
	index, stream, err := s.sending(s.store.WholeSnapshot(ctx, s.LogTime().Now, outlived))
	if errors.Is(err, errArchive) {
		err = apierr.New(apierr.Unavailable, "the archive does not answer, so its reports cannot be copied; a thin backup (--thin) leaves them out")
	}
	return index, stream, err
}

// Answer streams a part of that for a peer that is catching up.
func (s *Shard) Answer(request []byte) (uint64, io.ReadCloser, error) {
	return s.sending(s.store.Answer(request))
}

// sending has damage that a stream meets repaired, or every later attempt would meet it too.
func (s *Shard) sending(index uint64, stream io.ReadCloser, err error) (uint64, io.ReadCloser, error) {
	if err != nil {
		return 0, nil, s.explain(err)
	}
	return index, explainedStream{stream, s}, nil
}

type explainedStream struct {
	io.ReadCloser
	shard *Shard
}

func (e explainedStream) Read(p []byte) (int, error) {
	n, err := e.ReadCloser.Read(p)
	return n, e.shard.explain(err)
}
