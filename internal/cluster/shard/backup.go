package shard

import "io"

// Backup is Snapshot for a backup. Damage that it meets is repaired, or every later attempt would meet it too.
func (s *Shard) Backup() (io.ReadCloser, error) {
	_, snapshot, err := s.store.Snapshot()
	if err != nil {
		return nil, s.explain(err)
	}
	return backupStream{snapshot, s}, nil
}

type backupStream struct {
	io.ReadCloser
	shard *Shard
}

func (b backupStream) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	return n, b.shard.explain(err)
}
