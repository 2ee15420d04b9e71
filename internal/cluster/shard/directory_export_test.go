package shard

// DirectoryEntries counts the stored entries of all rooms' directories.
func (s *Shard) DirectoryEntries() (n int) {
	_ = s.store.Scan([]byte(directoryPrefix), func(_, _ []byte) error {
		n++
		return nil
	})
	return n
}

// IndexesPart reports whether any room's index of names has a part.
func (s *Shard) IndexesPart(text string) bool {
	for _, known := range s.rooms.Range {
		if index := known.(*roomLanes).names.Load(); index != nil && index.names.With(text) != nil {
			return true
		}
	}
	return false
}
