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
	r.mayEstimate, r.before = !o.last.Closed && !incomplete, o.last.Incidents
}

// judgeOrEstimate follows a large room's case on its panel. Everybody is counted as an incident ends, and as the case closes.
func (d *docket) judgeOrEstimate(ctx context.Context, r *result) (query.Judgement, error) {
	if r.mayEstimate && d.Estimate != nil {
		j, err := d.Estimate(ctx, r.of.Case, r.mayClose)
		if err != nil || !j.Estimated {
			return j, err
		}
		if followed, enough := incident.Followed(r.before, j.Incidents); enough && !j.Closed {
			j.Incidents = followed
			return j, nil
		}
	}
	return d.Judge(ctx, r.of.Case, r.mayClose)
}
