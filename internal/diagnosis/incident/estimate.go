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
// bring it up to date. If it would end, resume or withdraw one, it is not enough, and everybody must be counted.
func Followed(before, estimated []Incident) (now []Incident, enough bool) {
	estimated = slices.Clone(estimated)
	for _, old := range before {
		at := slices.IndexFunc(estimated, func(i Incident) bool { return i.blamesSame(&old) && i.Span().Overlaps(old.Span()) })
		switch {
		case at < 0 && old.End != 0: // it is over, and too small for the panel to show
			now = append(now, old)
			continue
		case at < 0 || !endAlike(old, estimated[at]):
			return nil, false
		case old.End == 0 && old.ID == estimated[at].ID:
			old = estimated[at]
		case old.End == 0: // the panel dates its start a little differently, which is no reason to withdraw it
			old.Through = estimated[at].Through
		}
		now, estimated = append(now, old), slices.Delete(estimated, at, at+1)
	}
	if slices.ContainsFunc(estimated, func(i Incident) bool { return i.End != 0 }) {
		return nil, false
	}
	return append(now, estimated...), true
}

// endAlike reports whether two incidents both last, or end within a lull of each other.
func endAlike(a, b Incident) bool { return stat.Distance(a.End, b.End) < LullMs }

// OverAlike reports whether two judgements have the same incidents, all of which are over.
func OverAlike(a, b []Incident) bool {
	return slices.EqualFunc(a, b, func(a, b Incident) bool { return a.ID == b.ID && a.End != 0 && endAlike(a, b) })
}
