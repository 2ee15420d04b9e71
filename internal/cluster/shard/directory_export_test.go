package shard

// DirectoryEntries counts the stored entries of all rooms' directories.
func (s *Shard) DirectoryEntries() (n int) {
	_ = s.store.Scan([]byte(directoryPrefix), func(_, _ []byte) error {
		n++
		return nil
	})
	return n
}
