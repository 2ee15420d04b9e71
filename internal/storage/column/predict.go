package column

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
