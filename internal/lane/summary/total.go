package summary

import (
	"math/bits"
	"slices"
	"sync"
)

// maxSteps bounds a total's memory. The query service's longest grid has a seventieth of it.
const maxSteps = 1 << 20

// scale says which positions of a column count, and how many of them make a step.
type scale struct{ first, end, step int64 }

// detail returns the least that serves a scale of seconds.
func (s scale) detail() Detail {
	if n := Tens.seconds(); s.first%n == 0 && s.end%n == 0 && s.step%n == 0 {
		return Tens
	}
	return Seconds
}

var bySteps = scale{0, maxSteps, 1}

// quotients[d][n] is n/d, which spares a division for each value.
var quotients = func() (table [leafSize + 1][2 * leafSize]uint8) {
	for d := 1; d < len(table); d++ {
		for n := range table[d] {
			table[d][n] = uint8(n / d)
		}
	}
	return table
}()

// total adds columns up, step by step. Only the steps from low up to high, of the amounts that are used, can be other than zero.
type total struct {
	steps     [len(amounts{})][]int64
	low, high int
	used      uint8
	// ignored has a bit for each amount that add leaves out.
	ignored uint8
	// These are scratch.
	in  packed
	out leaf
}

var spareTotals = sync.Pool{New: func() any { return &total{low: maxSteps} }}

func (t *total) add(column []byte, s scale) {
	for r := (columnReader{column: column}); r.next(); {
		if r.first < s.end && r.first > s.first-leafSize && t.ignored>>r.amount&1 == 0 {
			t.addStrip(&r.strip, s)
		}
	}
}

// addAll adds columns that are by step.
func (t *total) addAll(columns [][]byte) {
	for _, column := range columns {
		t.add(column, bySteps)
	}
}

// addStrip is most of a timeline's CPU.
func (t *total) addStrip(p *strip, s scale) {
	skipped, kept := uint(max(0, s.first-p.first)), uint(min(leafSize, s.end-p.first))
	bit := uint(bits.OnesCount32(p.bitmap&(1<<skipped-1))) * p.width
	bitmap := uint32(uint64(p.bitmap)&(1<<kept-1)) >> skipped
	if bitmap == 0 {
		return
	}
	step, into := p.first+int64(skipped)-s.first, int64(0)
	if s.step > 1 {
		// A step that is longer than a leaf ends within it once at most, as would one of a leaf's length.
		step, into = step/s.step, max(0, step%s.step-max(0, s.step-leafSize))
	}
	ahead := (*[leafSize]uint8)(quotients[min(s.step, leafSize)][into:])
	t.reach(int(step), int(step)+int(ahead[bits.Len32(bitmap)-1])+1)
	t.used |= 1 << p.amount
	copy(t.in[:], p.bits)
	sums, least, width, mask := (*[leafSize]int64)(t.steps[p.amount][step:]), p.least, p.width, uint64(1)<<p.width-1
	for ; bitmap != 0; bitmap &= bitmap - 1 {
		sums[ahead[bits.TrailingZeros32(bitmap)%leafSize]%leafSize] += least + t.in.at(bit, mask)
		bit += width
	}
}

// addSeconds adds one amount of the seconds from origin on.
func (t *total) addSeconds(amount int, origin int64, values []int64, s scale) {
	first, end := max(origin, s.first), min(origin+int64(len(values)), s.end)
	if first >= end {
		return
	}
	values = values[first-origin : end-origin]
	if !slices.ContainsFunc(values, func(v int64) bool { return v != 0 }) {
		return
	}
	t.used |= 1 << amount
	if s.step == 1 {
		t.reach(int(first-s.first), int(end-s.first))
		sums := t.steps[amount][first-s.first:][:len(values)]
		for i, v := range values {
			sums[i] += v
		}
		return
	}
	step, into := (first-s.first)/s.step, (first-s.first)%s.step
	t.reach(int(step), int((end-1-s.first)/s.step)+1)
	for _, v := range values {
		t.steps[amount][step] += v
		into++
		if into == s.step {
			step, into = step+1, 0
		}
	}
}

// reach makes room for some steps, and for a leaf after them.
func (t *total) reach(low, high int) {
	t.low, t.high = min(t.low, low), max(t.high, high)
	if lacking := high + leafSize - len(t.steps[0]); lacking > 0 {
		for i := range t.steps {
			t.steps[i] = append(t.steps[i], make([]int64, lacking)...)
		}
	}
}

func (t *total) empty() {
	for i, steps := range t.steps {
		if t.used>>i&1 != 0 {
			clear(steps[t.low:t.high])
		}
	}
	t.low, t.high, t.used = maxSteps, 0, 0
}

// appendColumn writes the total, and leaves it empty.
func (t *total) appendColumn(column []byte) []byte { return t.appendMoved(column, 0) }

// appendMoved is appendColumn with step 0 at the start of some leaf.
func (t *total) appendMoved(column []byte, firstLeaf int64) []byte {
	w := columnWriter{column: column}
	for number := t.low >> leafShift; number<<leafShift < t.high; number++ {
		for i, steps := range t.steps {
			if t.used>>i&1 != 0 {
				t.out[i] = [leafSize]int64(steps[number<<leafShift:])
			}
		}
		w.write(firstLeaf+int64(number), &t.out, t.used)
	}
	t.empty()
	return w.column
}

// cells returns the steps that have amounts, and leaves the total empty.
func (t *total) cells() []Cell {
	cells := slices.Grow([]Cell(nil), max(0, min(t.high-t.low, usualSteps)))
	watched, hit, quiet, lost := t.steps[watchedMs], t.steps[hitMs], t.steps[quietMs], t.steps[lostMs]
	for step := t.low; step < t.high; step++ {
		if watched[step]|hit[step]|quiet[step]|lost[step] != 0 {
			cells = append(cells, Cell{int64(step), watched[step], hit[step], quiet[step], lost[step]})
		}
	}
	t.empty()
	return cells
}

// usualSteps is more than a timeline has by default.
const usualSteps = 1024
