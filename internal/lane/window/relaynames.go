package window

import (
	"cmp"
	"slices"
	"strings"
	"sync"
)

// relayNames numbers relays. A large room's lanes on one node share one, so that their counts add up without a look at any name.
// It only grows, and is safe for concurrent use.
type relayNames struct {
	mu    sync.RWMutex
	names numbering[string]
	// order has the numbers in order of name, as of the latest call of inOrder.
	order []uint32
}

func (n *relayNames) find(name string) (number uint32, known bool) {
	n.mu.RLock()
	defer n.mu.RUnlock()
	number, known = n.names.numbers[name]
	return number, known
}

func (n *relayNames) of(name string) uint32 {
	if number, known := n.find(name); known {
		return number
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.names.of(strings.Clone(name)) // the name may be part of a far larger text
}

// list returns the names by number.
func (n *relayNames) list() []string {
	n.mu.RLock()
	defer n.mu.RUnlock()
	return n.names.list
}

// inOrder returns the names by number, and the numbers in order of name.
func (n *relayNames) inOrder() (names []string, order []uint32) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if len(n.order) != len(n.names.list) {
		n.order = orderOf(n.names.list)
	}
	return n.names.list, n.order
}

// numbering gives values numbers from 0.
type numbering[T comparable] struct {
	list    []T
	numbers map[T]uint32
}

func (n *numbering[T]) of(value T) uint32 {
	number, known := n.numbers[value]
	if !known {
		if n.numbers == nil {
			n.numbers = map[T]uint32{}
		}
		number = uint32(len(n.list))
		n.numbers[value], n.list = number, append(n.list, value)
	}
	return number
}

// orderOf returns a list's indexes in order of their values.
func orderOf[T cmp.Ordered](list []T) []uint32 {
	order := make([]uint32, len(list))
	for i := range order {
		order[i] = uint32(i)
	}
	slices.SortFunc(order, func(a, b uint32) int { return cmp.Compare(list[a], list[b]) })
	return order
}

func lengthened[T any](list []T, length int) []T {
	return append(list, make([]T, max(0, length-len(list)))...)
}
