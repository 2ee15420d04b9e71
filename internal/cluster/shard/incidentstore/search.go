package incidentstore

import (
	"example.com/freezeframe/internal/cluster/shard/table"
	"example.com/freezeframe/internal/diagnosis/incident"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/votes"
)

// Page returns the first page of the incidents that a filter takes.
func (s *Store) Page(f *incident.Filter) (found []incident.Incident, err error) {
	expired := s.shard.LogTime().Expired
	take := func(i *incident.Incident) {
		if f.Takes(i) && i.Start >= expired {
			found = append(found, *i)
		}
	}
	latest := f.Span.To
	if f.After != nil {
		latest = min(latest, f.After.Start)
	}
	if f.Room != "" {
		err = s.eachOfSubject(incident.Subject{Room: f.Room}, latest, func(i *incident.Incident) bool {
			take(i)
			return len(found) < f.Limit && i.Start >= f.Span.From-longMs
		})
		return f.Page(found), err
	}
	s.table.Lock()
	defer s.table.Unlock()
	for _, l := range lists {
		// Only a relay's incidents can blame one, and open ones are listed with the long.
		otherSide := f.Side != "" && f.Side != l.side || f.Relay != "" && l.side != verdict.Relay
		if otherSide || f.Open && !l.long {
			continue
		}
		earliest, full := f.Span.From-briefMs, len(found)+f.Limit
		if l.long {
			earliest = f.Span.From - longMs
		}
		err = table.EachFrom(s.table, l.prefix(), newestFirst(l.prefix(), latest), func(_ string, listed *listedIncident) bool {
			take(&listed.Incident)
			return len(found) < full && listed.Incident.Start >= earliest
		})
		if err != nil {
			break
		}
	}
	return f.Page(found), err
}

// During returns a subject's incidents that overlap a case's slice, or lie just beside it.
func (s *Store) During(c incident.Case) (found []incident.Incident, _ error) {
	span := c.Span().Widen(incident.LullMs, incident.SliceMs)
	err := s.eachOfSubject(c.Subject, span.To, func(i *incident.Incident) bool {
		if i.Span().Overlaps(span) {
			found = append(found, *i)
		}
		return i.Start >= span.From-longMs
	})
	return found, err
}

// StoredCases lists the cases of a home lane that have incidents.
func (s *Store) StoredCases(lane uint64) (cases []votes.TroubleKey, _ error) {
	s.table.Lock()
	defer s.table.Unlock()
	prefix := casesOfLane(lane)
	err := table.EachFrom(s.table, prefix, prefix, func(key string, _ *storedCase) bool {
		cases = append(cases, votes.TroubleKey{Lane: lane, Slice: int64(^table.NumberIn(key, prefix))})
		return true
	})
	return cases, err
}

// eachOfSubject visits a subject's incidents from the slice of a time backwards. It ends a case before it heeds visit.
func (s *Store) eachOfSubject(subject incident.Subject, latest int64, visit func(*incident.Incident) (more bool)) error {
	prefix, _, err := s.casesOf(subject)
	if prefix == "" {
		return err
	}
	s.table.Lock()
	defer s.table.Unlock()
	return table.EachFrom(s.table, prefix, newestFirst(prefix, latest/incident.SliceMs), func(_ string, c *storedCase) bool {
		more := true
		for i := range c.Records {
			more = visit(&c.Records[i].Incident) && more
		}
		return more
	})
}
