package query

import (
	"example.com/freezeframe/internal/diagnosis/relayvote"
)

// Survey reads each relay's own rooms, and then the other relays' totals for those that are chronic.
func (o *others) Survey(questions ...relayvote.Question) ([]relayvote.Survey, error) {
	wantOf := func(q relayvote.Question) relayvote.Want {
		return relayvote.Want{Relay: q.Relay, Seconds: q.Surveyed(o.reads)}
	}
	o.surveyed = true
	if err := o.fetchWithOwn(questions, wantOf); err != nil {
		return nil, err
	}
	surveys := answerEach(o, questions, relayvote.SurveyOf, wantOf, o.allRoomsOn)
	var stretches []relayvote.Question
	for i, s := range surveys {
		if s.Chronic != nil {
			stretches = append(stretches, stretchOf(questions[i].Relay, s.Chronic))
		}
	}
	if err := o.fetchControls(stretches, roomsOver, poolBeside); err != nil {
		return nil, err
	}
	for i, s := range surveys {
		if s.Chronic != nil {
			s.Chronic.Control = o.compareRates(questions[i].Relay, s.Chronic)
		}
	}
	return surveys, nil
}

func stretchOf(relay string, c *relayvote.Chronic) relayvote.Question {
	return relayvote.Question{Relay: relay, Episode: c.Seconds.Span()}
}

func roomsOver(stretch relayvote.Question) relayvote.Want {
	return relayvote.Want{Relay: stretch.Relay, Seconds: relayvote.SecondsOver(stretch.Episode)}
}

// compareRates returns the control of a chronic stretch whose totals have been fetched.
func (o *others) compareRates(relay string, c *relayvote.Chronic) relayvote.Control {
	if o.gap != nil {
		return relayvote.Uncontrolled // the rooms that are out of reach may have had the same trouble
	}
	stretch := stretchOf(relay, c)
	control := o.control(stretch, roomsOver(stretch), poolBeside, func(_ relayvote.Question, _ relayvote.Seconds, totals []relayvote.Tally) relayvote.Control {
		return c.CompareRates(relay, totals)
	})
	// The victims' tags may show a provider. An incident needs no such doubt, as it asks several rooms who was hit.
	if control == relayvote.Confined && o.room != "" && o.heedCohorts(stretch, control).OthersHit() {
		return relayvote.Echoed
	}
	return control
}
