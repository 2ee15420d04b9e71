package history

import "github.com/cockroachdb/pebble/v2"

// ScanFrom is Scan from a key on, for as long as visit asks for more.
func (s *Store) ScanFrom(prefix, from []byte, visit func(key, value []byte) (more bool)) error {
	return s.catalog.iterate(valueKey(prefix), func(it *pebble.Iterator) error {
		for it.SeekGE(valueKey(from)); it.Valid(); it.Next() {
			value, err := it.ValueAndErr()
			if err != nil || !visit(it.Key()[1:], value) {
				return err
			}
		}
		return nil
	})
}
