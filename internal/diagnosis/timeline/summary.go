package timeline

import (
	"cmp"
	"maps"
	"slices"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
)

const (
	// listedTags and listedValues bound a summary's breakdown. Each session may use keys of its own.
	listedTags, listedValues = 16, 50
	// summarySteps is the most bars that a summary's chart has.
	summarySteps = 240
)

// Summary is how an event went.
type Summary struct {
	Room string `json:"room"`
	clock.Span
	// CutFrom is all the room's time that was asked for, if that is too long or is expiring, and the Span is only a part of it.
	CutFrom   clock.Span     `json:"cut_from,omitzero"`
	Status    verdict.Status `json:"status"`
	Watermark int64          `json:"watermark"`
	// People reported in the span, and AffectedPeople of them lost time.
	People         int `json:"people"`
	AffectedPeople int `json:"affected"`
	Totals
	// Estimated says that too many were in trouble to read the reports of each, so that some are taken to have lost what others like them did.
	Estimated bool `json:"estimated,omitzero"`
	// Reports and Expected are as in a Census. Time on which no report came is neither watched nor lost.
	Reports  int `json:"reports"`
	Expected int `json:"expected"`
	// The lost time of the Episodes and of Unshared adds up to that of the Totals.
	Episodes          []CostedEpisode `json:"episodes"`
	Unshared          Cost            `json:"unshared"`
	OtherRoomsMissing bool            `json:"other_rooms_missing,omitzero"`
	Tags              []Breakdown     `json:"tags"`
	MoreTags          int             `json:"more_tags,omitzero"`
	Steps             Steps           `json:"steps"`
}

// Cost is the time that some trouble took, and from how many sessions.
type Cost struct {
	AffectedSessions int   `json:"affected_sessions"`
	LostMs           int64 `json:"lost_ms"`
}

// CostedEpisode is a shared episode, and what it took.
type CostedEpisode struct {
	verdict.Shared
	Cost
}

// Steps is the time watched and lost, step by step.
type Steps struct {
	Grid
	WatchedMs []int64 `json:"watched_ms"`
	LostMs    []int64 `json:"lost_ms"`
}

// Breakdown is how the sessions with each value of a tag fared.
type Breakdown struct {
	Tag string `json:"tag"`
	// Values has those that differ most from the room, the worst first, and Rest all other sessions, with or without the tag.
	Values     []Cohort `json:"values"`
	MoreValues int      `json:"more_values,omitzero"`
	Rest       Totals   `json:"rest"`
	// TooMany says that the tag has so many values that none is listed.
	TooMany bool `json:"too_many_values,omitzero"`
}

// Cohort is the sessions with one value of a tag.
type Cohort struct {
	Value string `json:"value"`
	Totals
}

// SummaryGrid returns the steps of a summary's chart.
func SummaryGrid(span clock.Span) (Grid, error) {
	return NewGrid(span, (span.Length()+summarySteps*second-1)/(summarySteps*second)*second)
}

// SetToll fills in the counts. The toll's first faults are the episodes.
func (s *Summary) SetToll(t *Toll, grid Grid, episodes []verdict.Shared) {
	costOf := func(fault int) Cost { return Cost{t.ByFault[fault].Affected, t.ByFault[fault].LostMs} }
	s.People, s.AffectedPeople, s.Totals = Distinct(t.People), Distinct(t.Affected), t.All
	s.Estimated = t.Estimated
	s.Steps, s.Unshared = Steps{grid, t.WatchedMs, t.LostMs}, costOf(len(t.ByFault)-1)
	for i, e := range episodes {
		s.Episodes = append(s.Episodes, CostedEpisode{e, costOf(i)})
	}
	for _, key := range slices.Sorted(maps.Keys(t.ByTag)) {
		s.Tags = append(s.Tags, t.ByTag[key].breakdown(key, t.All))
	}
	if len(s.Tags) > listedTags {
		slices.SortStableFunc(s.Tags, func(a, b Breakdown) int { return cmp.Compare(a.Rest.Sessions, b.Rest.Sessions) })
		s.Tags, s.MoreTags = s.Tags[:listedTags], len(s.Tags)-listedTags
	}
}

func (t *TagToll) breakdown(key string, all Totals) Breakdown {
	b := Breakdown{Tag: key, TooMany: t.TooMany, Rest: all, MoreValues: max(0, len(t.Values)-listedValues)}
	for value, totals := range t.Values {
		b.Values = append(b.Values, Cohort{value, totals})
	}
	// The largest cohort always loses the most. What matters is how much more than the room's share of its time that is.
	perMillion := 1000 * all.LostMs / max(1, all.WatchedMs/second)
	excessMs := func(c Cohort) int64 { return c.LostMs - c.WatchedMs/second*perMillion/1000 }
	sortBy := func(weight func(Cohort) int64) {
		slices.SortFunc(b.Values, func(x, y Cohort) int {
			return cmp.Or(cmp.Compare(weight(y), weight(x)), cmp.Compare(y.Sessions, x.Sessions), cmp.Compare(x.Value, y.Value))
		})
	}
	sortBy(func(c Cohort) int64 { return max(excessMs(c), -excessMs(c)) })
	b.Values = b.Values[:len(b.Values)-b.MoreValues]
	sortBy(excessMs)
	for _, c := range b.Values {
		b.Rest = b.Rest.Plus(Totals{-c.Sessions, -c.Affected, -c.WatchedMs, -c.LostMs})
	}
	return b
}
