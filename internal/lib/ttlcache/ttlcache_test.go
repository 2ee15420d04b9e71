package ttlcache_test

import (
	"testing"

	"example.com/freezeframe/internal/lib/ttlcache"
)

func TestACacheKeepsWhatWasUsedOfLateWithinItsBytes(t *testing.T) {
	c := ttlcache.New[string, int](30)
	expect := func(why string, bytes int, keys ...string) {
		t.Helper()
		for _, key := range keys {
			if _, found := c.Get(key); !found {
				t.Errorf("%s: %q is gone", why, key)
			}
		}
		if c.Bytes() != bytes {
			t.Errorf("%s: it holds %d bytes, want %d", why, c.Bytes(), bytes)
		}
	}
	c.Age(1000, 100)
	for _, key := range []string{"a", "b", "c", "a", "d"} {
		c.Put(key, 1, 10)
	}
	expect("the least recent makes room", 30, "c", "a", "d")
	c.Age(1100, 100)
	expect("nothing is too old yet", 30, "a")
	c.Age(1101, 100)
	c.Age(900, 100)
	expect("only what was used since stays", 10, "a")
	c.Put("e", 1, 31)
	expect("a value beyond the limit is not kept, and pushes out no other", 10, "a")
}
