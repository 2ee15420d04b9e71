package column

import "math/bits"

// prediction is what a column's values are told apart from.
type prediction struct {
	way    way
	centre int64
	// from is the prediction itself, for the ways that take it from other columns.
	from []int64
}

func (p *prediction) subtract(residuals, values []int64) {
	residuals = residuals[:len(values)]
	before := p.centre
	switch p.way {
	case byNothing:
		for i, v := range values {
			residuals[i] = v - before
		}
	case byStep:
		for i, v := range values {
			residuals[i], before = v-before, v
		}
	case byTimer:
		for i, v := range values {
			residuals[i] = v - before
			before = p.centre - max(v-before, 0)
		}
	default:
		for i, from := range p.from[:len(values)] {
			residuals[i] = values[i] - from
		}
	}
}

// restore turns residuals into values, in place.
func (p *prediction) restore(values []int64) {
	before := p.centre
	switch p.way {
	case byNothing:
		for i := range values {
			values[i] += before
		}
	case byStep:
		for i, r := range values {
			before += r
			values[i] = before
		}
	case byTimer:
		for i, r := range values {
			values[i], before = before+r, p.centre-max(r, 0)
		}
	default:
		for i, from := range p.from[:len(values)] {
			values[i] += from
		}
	}
}

func median(a, b, c int64) int64 { return max(min(a, b), min(max(a, b), c)) }

// middle is close to the median, for far less than a sort.
func middle(v []int64) int64 {
	last := len(v) - 1
	at := func(eighth int) int64 { return v[last*eighth>>3] }
	return median(median(at(0), at(3), at(6)), median(at(1), at(4), at(7)), median(at(2), at(5), at(8)))
}

// trial is a prediction, and how it does on a column.
type trial struct {
	prediction
	misses
	residuals []int64
}

func (t *trial) run(values []int64) {
	t.subtract(t.residuals, values)
	t.misses = survey(t.residuals)
}

func (t *trial) bits() int { return t.cost(t.residuals) }

// choose finds a good prediction. Most columns do well on the expected centre, and nothing else is tried for them.
func (p *pageCoder) choose(m meaning, values []int64, expected int64) *trial {
	best, next := &p.trials[0], &p.trials[1]
	best.prediction, best.residuals, next.residuals = prediction{centre: expected}, p.scratch[0][:len(values)], p.scratch[1][:len(values)]
	best.run(values)
	try := func(way prediction) {
		next.prediction = way
		if next.run(values); next.bits() < best.bits() {
			best, next = next, best
		}
	}
	missed := bits.OnesCount64(best.rows)
	if 2*missed > len(values) {
		if centre := middle(values); centre != expected {
			try(prediction{centre: centre})
			missed = bits.OnesCount64(best.rows)
		}
	}
	// Where a value stays on for as many rows as it starts in, a step has no fewer misses.
	lasting := missed > 2*bits.OnesCount64(best.rows&^(best.rows<<1))
	switch way := habits[m.class].way; {
	case missed == 0:
	case way == byStep && (lasting || best.level > levelFew), way == byTimer:
		try(prediction{way: way, centre: best.centre})
	case way >= byPeers && (4*missed > len(values) || best.level > levelFew):
		if from := p.foresee(m, best.centre, len(values)); from != nil {
			try(prediction{way: way, centre: best.centre, from: from})
		}
	}
	return best
}

// column codes values, which are not empty, and returns their centre.
func (p *pageCoder) column(m meaning, values []int64, expected int64) int64 {
	habit, o := &habits[m.class], &p.model.Columns[m.class]
	kin, troubled := &p.latest[habit.kin], one(p.trouble != 0)
	t := &p.trials[0]
	if p.decoding {
		clear(values)
		*t = trial{residuals: values}
	} else {
		t = p.choose(m, values, expected)
	}
	if p.flag(&o.Plain[kin.level][troubled], t.way == byNothing && t.centre == expected && t.level == levelNone) {
		t.prediction, t.misses = prediction{centre: expected}, misses{}
	} else {
		p.plan(m, t, expected, kin)
	}
	if p.latest[m.class] = t.misses; habit.troubled {
		p.trouble |= t.large
	}
	if p.decoding {
		t.restore(values)
	}
	if habit.way == byPeers {
		p.offer(m, values, t)
	}
	return t.centre
}

func (p *pageCoder) plan(m meaning, t *trial, expected int64, kin *misses) {
	way, o, troubled := habits[m.class].way, &p.model.Columns[m.class], one(p.trouble != 0)
	var other uint64
	if way != byNothing && p.flag(&o.Other[kin.level][troubled], t.way == way) {
		t.way, other = way, 1
	}
	if t.way == byPeers {
		t.centre = expected
	} else {
		t.centre = p.number(&o.Centre[one(p.known[m.class])], t.centre, expected)
	}
	t.level = p.choice(o.Level[other][kin.level][troubled][:], t.level)
	if t.way >= byPeers && p.decoding {
		if t.from = p.foresee(m, t.centre, len(t.residuals)); t.from == nil {
			t.way, p.failed = byNothing, true
		}
	}
	if t.way == byPeers {
		kin = &p.doubts
	}
	if t.level != levelNone {
		p.residuals(o, other, t.residuals, &t.misses, kin, p.trouble)
	}
}
