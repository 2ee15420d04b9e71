package incidentstore

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/cluster/shard/table"
	"example.com/freezeframe/internal/diagnosis/incident"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/votes"
)

// A case that is judged for good must be judged again when anything that it read changes, whether or not it had an incident.
// What a slice always reads of its own subject needs no record. All else is kept here, with the subject as a hash.
const (
	readersPrefix = casePrefix + "e" // a period and a subject: the readers of its evidence then
	recentPrefix  = casePrefix + "c" // a time and a log index: the changes that a command brought
	// recentLife, in ms, is far longer than a judgement is on its way.
	recentLife = 30 * 60_000
	// sharedSearchesFrom is the cluster version from which readSince allows for those.
	sharedSearchesFrom = placement.VersionOfRelease6
)

// reader is a case that has read some of a subject's evidence.
type reader struct {
	_    struct{} `cbor:",toarray"`
	Case votes.TroubleKey
	Span clock.Span
}

// recentChange is one that a judgement which is still on its way may have missed.
type recentChange struct {
	_       struct{} `cbor:",toarray"`
	Subject uint64
	Span    clock.Span
	// at is in its key.
	at int64
}

func hashOf(subject incident.Subject) uint64 {
	return xxhash.Sum64String(subject.Room + "\xff" + subject.Relay)
}

func keyAt(prefix string, at int64, rest uint64) string {
	return table.Key(table.Key(prefix, uint64(max(0, at))), rest)
}

func timeIn(key, prefix string) int64 { return int64(table.NumberIn(key, prefix)) }

// kept returns the part of a span that reports can be in.
func (s *Store) kept(span clock.Span) clock.Span {
	logTime := s.shard.LogTime()
	return span.Intersect(clock.Span{From: max(0, logTime.Expired), To: logTime.Now + votes.FarFuture})
}

// eachReaders visits the lists of the cases that may have read some evidence. It runs under the table's lock.
func (s *Store) eachReaders(e incident.Evidence, visit func(key string, readers []reader)) error {
	span := s.kept(e.Span)
	for from := span.From - span.From%votes.PeriodMs; from < span.To; from += votes.PeriodMs {
		var readers []reader
		key := keyAt(readersPrefix, from, hashOf(e.Subject))
		if _, err := s.table.Get(key, &readers); err != nil {
			return err
		}
		visit(key, readers)
	}
	return nil
}

// readSince returns the time from which a judgement may have missed a change to some evidence.
// Rooms' cases share their searches for cohorts, and a late mark that comes with no vote does not end that sharing.
func (s *Store) readSince(judged *command.Judged, e incident.Evidence) int64 {
	sharesSearch := judged.Case.Room != "" && e.Subject == incident.Cohorts
	if sharesSearch && s.shard.ClusterVersion() >= sharedSearchesFrom {
		return judged.At - incident.SharedSearchMs
	}
	return judged.At
}

// noteReader keeps what a closed case has read, and has it judged again if that has changed since. It runs under the table's lock.
func (s *Store) noteReader(of votes.TroubleKey, judged *command.Judged, recent []recentChange) error {
	outdated := judged.At < s.shard.LogTime().Now-recentLife
	for _, e := range judged.Read {
		subject := hashOf(e.Subject)
		outdated = outdated || slices.ContainsFunc(recent, func(c recentChange) bool {
			return c.Subject == subject && c.at >= s.readSince(judged, e) && c.Span.Overlaps(e.Span)
		})
		if judged.Case.AlwaysReads(e) {
			continue
		}
		err := s.eachReaders(e, func(key string, readers []reader) {
			readers = slices.DeleteFunc(readers, func(r reader) bool { return r.Case == of })
			s.table.Put(key, append(readers, reader{Case: of, Span: e.Span}))
		})
		if err != nil {
			return err
		}
	}
	if outdated {
		s.votes.Reopen(of)
	}
	return nil
}

// reopenReaders has every case on this shard judged again that has read what has changed.
func (s *Store) reopenReaders(change incident.Change) error {
	_, lane, err := s.casesOf(change.Subject)
	change.Span = s.kept(change.Span)
	if err != nil || change.Span.Empty() {
		return err
	}
	if change.Subject != incident.Totals && (lane != 0 || change.Room == "" && s.shardID == 0) {
		for slice, last := change.Readers(); slice <= last; slice++ {
			s.votes.Reopen(votes.TroubleKey{Lane: lane, Relay: change.Relay, Slice: slice})
		}
	}
	s.table.Lock()
	defer s.table.Unlock()
	return s.eachReaders(change, func(_ string, readers []reader) {
		for _, r := range readers {
			if r.Span.Overlaps(change.Span) {
				s.votes.Reopen(r.Case)
			}
		}
	})
}

// noteRecent keeps the changes of the command that is being applied. It runs under the table's lock.
func (s *Store) noteRecent(changes ...incident.Change) {
	var recent []recentChange
	for _, c := range changes {
		recent = append(recent, recentChange{Subject: hashOf(c.Subject), Span: c.Span})
	}
	if len(recent) > 0 {
		s.table.Put(keyAt(recentPrefix, s.shard.LogTime().Now, s.shard.Begun()), recent)
	}
}

// changesMissedBy returns at least those that came after some closed judgements began.
func (s *Store) changesMissedBy(judged []command.Judged) (recent []recentChange, _ error) {
	since := clock.Always.To
	for i := range judged {
		if !judged[i].Closed {
			continue
		}
		since = min(since, judged[i].At)
		for _, e := range judged[i].Read {
			since = min(since, s.readSince(&judged[i], e))
		}
	}
	if since == clock.Always.To {
		return nil, nil
	}
	s.table.Lock()
	defer s.table.Unlock()
	err := table.EachFrom(s.table, recentPrefix, keyAt(recentPrefix, since, 0), func(key string, changes *[]recentChange) bool {
		for _, c := range *changes {
			c.at = timeIn(key, recentPrefix)
			recent = append(recent, c)
		}
		return true
	})
	return recent, err
}

// expireReaders runs under the table's lock.
func (s *Store) expireReaders() error {
	logTime := s.shard.LogTime()
	for prefix, before := range map[string]int64{readersPrefix: logTime.Expired - votes.PeriodMs, recentPrefix: logTime.Now - recentLife} {
		var gone []string
		err := table.EachFrom(s.table, prefix, prefix, func(key string, _ *any) bool {
			old := timeIn(key, prefix) < before
			if old {
				gone = append(gone, key)
			}
			return old && len(gone) < expiredAtOnce
		})
		if err != nil {
			return err
		}
		for _, key := range gone {
			s.table.Delete(key)
		}
	}
	return nil
}
