package scan

// Saved answers a Question's Saved.
type Saved struct {
	_ struct{} `cbor:",toarray"`
	// Reports has, for each span, the number that end in it.
	Reports []int
	// Lanes counts those that have answered.
	Lanes int
}

func (a *Answer) saved(q *Question, lane Lane) error {
	if len(q.Saved) == 0 {
		return nil
	}
	a.Saved = Saved{Reports: make([]int, len(q.Saved)), Lanes: 1}
	for i, ends := range q.Saved {
		n, err := countReports(lane, ends)
		if err != nil {
			return err
		}
		a.Saved.Reports[i] = n
	}
	return nil
}

func (s *Saved) merge(o *Saved) {
	s.Lanes += o.Lanes
	if s.Reports == nil {
		s.Reports = o.Reports
		return
	}
	for i, n := range o.Reports {
		s.Reports[i] += n
	}
}
