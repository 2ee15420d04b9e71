// Package dice gives seeded randomness that can be looked up rather than drawn in
// order, so that any process can work out any part of a simulation on its own.
package dice

// Key names one random value. It is also the seed of further keys.
type Key uint64

// With returns the nth key under k. It is the SplitMix64 finaliser.
func (k Key) With(n int64) Key {
	z := uint64(k) + (uint64(n)+1)*0x9e3779b97f4a7c15
	z = (z ^ z>>30) * 0xbf58476d1ce4e5b9
	z = (z ^ z>>27) * 0x94d049bb133111eb
	return Key(z ^ z>>31)
}

// Named returns the key under k for a word.
func (k Key) Named(word string) Key {
	for i := range len(word) {
		k = k.With(int64(word[i]))
	}
	return k
}

// Between returns the key's value from low to high, both included.
func (k Key) Between(low, high int64) int64 {
	return low + int64(uint64(k>>32)*uint64(high-low+1)>>32)
}

// Chance is true for permille keys in a thousand. It is independent of Between.
func (k Key) Chance(permille int64) bool { return int64(uint64(uint32(k))*1000>>32) < permille }

// Roll returns dice that draw values in order.
func (k Key) Roll() *Dice { return &Dice{key: k} }

// Dice draws one key after another.
type Dice struct {
	key   Key
	drawn int64
}

// Key draws a key.
func (d *Dice) Key() Key {
	d.drawn++
	return d.key.With(-d.drawn - 1)
}

// Between draws a value from low to high, both included.
func (d *Dice) Between(low, high int64) int64 { return d.Key().Between(low, high) }

// Int draws a value from low to high, both included.
func (d *Dice) Int(low, high int) int { return int(d.Between(int64(low), int64(high))) }

// Chance is true permille times in a thousand.
func (d *Dice) Chance(permille int64) bool { return d.Key().Chance(permille) }

// Pick draws one of the choices.
func Pick[T any](d *Dice, choices ...T) T { return choices[d.Int(0, len(choices)-1)] }
