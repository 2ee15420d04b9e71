package table

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/freezeframe/internal/storage/history"
)

func openStore(t *testing.T) *history.Store {
	t.Helper()
	store, err := history.Open("history", history.Options{FS: vfs.NewMem()})
	if err != nil {
		t.Fatal(err)
	}
	return store
}

func withRareKinds(store *history.Store) *Table {
	keys := New(store, new(sync.Mutex), "")
	keys.SeldomHas("xy")
	return keys
}

func storeLayer(t *testing.T, store *history.Store, index int, layer Layer) {
	t.Helper()
	commit := store.NewCommit(uint64(index))
	for _, edits := range layer {
		for key, value := range edits {
			if value == nil {
				commit.Delete([]byte(key))
			} else {
				commit.Put([]byte(key), value)
			}
		}
	}
	if err := commit.Finish(); err != nil {
		t.Fatal(err)
	}
}

func TestRareKeysAreReadLikeAnyOther(t *testing.T) {
	store, random, want := openStore(t), rand.New(rand.NewPCG(1, 2)), map[string]int{}
	defer store.Close()
	keys := withRareKinds(store)
	// A kind's first read may so come before an edit, after it, or while it is being sealed.
	editOrRead := func() {
		for range random.IntN(5) {
			key, got := fmt.Sprintf("%c%d", "xyz"[random.IntN(3)], random.IntN(40)), 0
			switch random.IntN(5) {
			case 0:
				keys.Delete(key)
				delete(want, key)
			case 1, 2:
				want[key] = 1 + random.IntN(1000)
				keys.Put(key, want[key])
			default:
				if _, err := keys.Get(key, &got); err != nil || got != want[key] {
					t.Fatalf("%s is %d, with error %v, and should be %d", key, got, err, want[key])
				}
			}
		}
	}
	for index := 1; index <= 600; index++ {
		editOrRead()
		layer := keys.Cut()
		editOrRead()
		storeLayer(t, store, 2*index, layer)
		editOrRead()
		keys.Sealed()
		if index%15 == 0 {
			storeLayer(t, store, 2*index+1, keys.Cut())
			keys = withRareKinds(store)
		}
	}
}

func TestAnAbsentRareKeyIsNotSoughtInTheStore(t *testing.T) {
	store := openStore(t)
	keys := withRareKinds(store)
	keys.Put("x1", 1)
	storeLayer(t, store, 1, keys.Cut())
	keys.Sealed()
	if found, err := keys.Get("x1", new(int)); !found || err != nil {
		t.Fatalf("a stored key gives %v and %v", found, err)
	}
	if err := store.Close(); err != nil {
		t.Fatal(err)
	}
	if found, err := keys.Get("x2", new(int)); found || err != nil {
		t.Errorf("with the store closed, an absent key gives %v and %v", found, err)
	}
}

func TestAKindWithTooManyKeysIsReadFromTheStore(t *testing.T) {
	store := openStore(t)
	defer store.Close()
	keys := withRareKinds(store)
	_, _ = keys.Get("x", new(int))
	const count = mostRareKeys + 10
	for i := range count {
		keys.Put(fmt.Sprint("x", i), i)
	}
	storeLayer(t, store, 1, keys.Cut())
	keys.Sealed()
	for _, keys := range []*Table{keys, withRareKinds(store)} {
		for _, i := range []int{0, 9999, count - 1} {
			if found, err := keys.Get(fmt.Sprint("x", i), new(int)); !found || err != nil || len(keys.rare['x']) > 0 {
				t.Errorf("key %d gives %v and %v, and %d are listed", i, found, err, len(keys.rare['x']))
			}
		}
	}
}
