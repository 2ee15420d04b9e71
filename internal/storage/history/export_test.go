package history

// Summary returns the summary that was stored with the block, and nil if it was empty.
func (s *Store) Summary(b Block) (summary []byte, err error) {
	err = s.ReadSummary(b, func(parts Source) error {
		summary, err = parts.Slice(0, parts.Size())
		return err
	})
	return summary, err
}
