package history

import (
	"bytes"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"
)

// Scattered keys each cost a read of the disk, so up to getters goroutines share them, each with at least leastGets.
const getters, leastGets = 8, 32

// GetAll is Get for many keys at once.
func (s *Store) GetAll(keys []string) ([][]byte, error) {
	values, order := make([][]byte, len(keys)), make([]int, len(keys))
	for i := range order {
		order[i] = i
	}
	slices.SortFunc(order, func(a, b int) int { return strings.Compare(keys[a], keys[b]) })
	var getting errgroup.Group
	for share := range slices.Chunk(order, max(leastGets, (len(order)+getters-1)/getters)) {
		getting.Go(func() error {
			return s.catalog.iterate(valueKey(sharedPrefix(keys[share[0]], keys[share[len(share)-1]])), func(it *pebble.Iterator) error {
				for _, i := range share {
					key := valueKey([]byte(keys[i]))
					// The limit keeps a miss from stepping over all the deleted keys behind it.
					if it.SeekGEWithLimit(key, append(slices.Clip(key), 0)) == pebble.IterValid && bytes.Equal(it.Key(), key) {
						values[i] = append([]byte{}, it.Value()...)
					}
					if err := it.Error(); err != nil {
						return err
					}
				}
				return nil
			})
		})
	}
	return values, getting.Wait()
}

func sharedPrefix(a, b string) []byte {
	n := 0
	for n < min(len(a), len(b)) && a[n] == b[n] {
		n++
	}
	return []byte(a[:n])
}
