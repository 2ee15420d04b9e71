package scan

func (a *Answer) toll(q *Question, lane Lane) error {
	if q.Toll == nil {
		return nil
	}
	sets, err := lane.Windows(q.Toll.Need())
	if err == nil {
		a.settle, err = q.Toll.Read(lane.Roster(), sets, lane.Reports)
	}
	return err
}
