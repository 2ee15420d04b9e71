package incident

import (
	"slices"

	"example.com/freezeframe/internal/diagnosis/stat"
)

// MarkEstimated says that the incident's counts were scaled up from a panel's.
func (i *Incident) MarkEstimated() {
	i.Estimated, i.Sentence = true, i.Sentence+" The counts are estimates."
}

// Followed returns a case's incidents after an estimate, given those that it had. An estimate may open an incident and
// bring its counts up to date. If it would end, resume or withdraw one, it is not enough, and everybody must be counted.
func Followed(before, estimated []Incident) (now []Incident, enough bool) {
	for _, old := range before {
		at := slices.IndexFunc(estimated, func(i Incident) bool { return i.blamesSame(&old) && i.Span().Overlaps(old.Span()) })
		switch {
		case old.End == 0 && (at < 0 || estimated[at].End != 0 || estimated[at].ID != old.ID):
			return nil, false
		case old.End == 0:
		case at >= 0 && (estimated[at].End == 0 || stat.Distance(estimated[at].End, old.End) >= LullMs):
			return nil, false
		default:
			now = append(now, old)
			if at >= 0 {
				estimated = slices.Delete(slices.Clone(estimated), at, at+1)
			}
		}
	}
	if slices.ContainsFunc(estimated, func(i Incident) bool { return i.End != 0 }) {
		return nil, false
	}
	return append(now, estimated...), true
}
