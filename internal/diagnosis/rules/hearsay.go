package rules

import (
	"slices"

	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/diagnosis/verdict"
)

// heedHearsay decides again where an audience's counts blame a relay for tracks that its viewers were told were off.
// Only their reports can show that, so they are read only for such a blame, and not if other rooms bear it out.
func (q *evaluation) heedHearsay(findings []*finding) error {
	findings = slices.DeleteFunc(slices.Clone(findings), func(f *finding) bool {
		return f.facts.Viewer != nil || f.facts.Doubtful || f.Side != verdict.Relay || f.rule == ruleRelayRooms || !q.concerns(f)
	})
	var subjects []subject
	episodes := map[subject][]*episode.Episode{}
	for _, f := range findings {
		on := f.facts.subject(f.facts.Link.Relay)
		subjects, episodes[on] = want(subjects, on), append(episodes[on], f.facts.Episode)
	}
	for _, on := range subjects {
		if err := q.DoubtHeld(on, episodes[on]); err != nil {
			return err
		}
	}
	return q.decideAll(slices.DeleteFunc(findings, func(f *finding) bool { return !f.facts.Doubtful }))
}
