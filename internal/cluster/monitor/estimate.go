package monitor

import (
	"context"

	"example.com/freezeframe/internal/diagnosis/incident"
	"example.com/freezeframe/internal/query"
)

// prepare gives a judgement that is about to begin what judgeOrEstimate needs of its case.
func (o *openCase) prepare(r *result) {
	if o.last == nil {
		// A new monitor does not know which incidents a pinned case has, and an estimate might withdraw them.
		r.mayEstimate = !o.isDue && !o.pinned
		return
	}
	incomplete := o.last.adjourned || o.last.TooLarge
	r.mayEstimate, r.before, r.checked = !o.last.Closed && !incomplete, o.last.Incidents, o.last.checked
}

// judgeOrEstimate follows a large room's case on its panel. Everybody is counted as an incident ends, and as the case closes.
func (d *docket) judgeOrEstimate(ctx context.Context, r *result) (query.Judgement, error) {
	if r.mayEstimate && d.Estimate != nil {
		j, err := d.Estimate(ctx, r.of.Case, r.mayClose)
		if err != nil || !j.Estimated {
			return j, err
		}
		followed, enough := incident.Followed(r.before, j.Incidents)
		// Where everybody has once said otherwise than the panel, they would do so each time.
		if !enough && !anyLasts(r.before) && incident.OverAlike(r.checked, j.Incidents) {
			followed, enough = r.before, true
		}
		if enough && !j.Closed {
			j.Incidents = followed
			return j, nil
		}
		r.checked = j.Incidents
	}
	return d.Judge(ctx, r.of.Case, r.mayClose)
}
