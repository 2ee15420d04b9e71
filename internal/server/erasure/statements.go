package erasure

import (
	"cmp"
	"encoding/base64"
	"log/slog"
	"slices"

	"example.com/freezeframe/internal/server/audit"
)

// Statements is what some audit logs say of erasures, without the repeats that each start of a node adds.
type Statements struct {
	Erased []audit.Entry `json:"erased"`
	// Marks has each node's first one for each set of members.
	Marks []audit.Entry `json:"marks"`
	Run   Run           `json:"run,omitzero"`
}

const (
	// A part has about partBytes, unless one erasure has more. It has mostPartBytes at most, which a request can take.
	partBytes, mostPartBytes = 4 << 20, 24 << 20
	// entryBytes is more than an entry takes beside its sessions and ids.
	entryBytes = 600
)

// Parts cuts the statements into those of one or more requests. Each has all the marks.
func (s *Statements) Parts() []*Statements {
	// Together, an erasure's entries have its ids and all its sessions.
	erased := slices.SortedStableFunc(slices.Values(s.Erased), func(a, b audit.Entry) int { return cmp.Compare(a.From, b.From) })
	parts, size := []*Statements{{Marks: s.Marks}}, 0
	for i, e := range erased {
		if size > mostPartBytes || size > partBytes && e.From != erased[i-1].From {
			parts, size = append(parts, &Statements{Marks: s.Marks}), 0
		}
		last := parts[len(parts)-1]
		last.Erased = append(last.Erased, e)
		size += entryBytes + len(e.Room) + len(e.Participant) + base64.StdEncoding.EncodedLen(len(e.Sessions))
	}
	return parts
}

// ReadStatements reads audit logs, and the files that they were rotated into.
func ReadStatements(logs []string) (*Statements, error) {
	paths, err := audit.WithRotated(logs)
	if err != nil {
		return nil, err
	}
	var all []audit.Entry
	for _, path := range paths {
		entries, err := readLog(path, false)
		if err != nil {
			return nil, err
		}
		all = append(all, entries...)
	}
	return statementsOf(all), nil
}

// readOwnLog takes what it can from damaged files, as nobody is there to mend them. Those may lack an erasure, so their marks do not count.
func readOwnLog(paths []string) *Statements {
	var all []audit.Entry
	damaged := false
	for _, path := range paths {
		entries, err := readLog(path, false)
		if err != nil {
			slog.Warn("cannot read all the erasures in the audit log", "error", err)
			damaged = true
		}
		all = append(all, entries...)
	}
	own := statementsOf(all)
	if damaged {
		own.Marks = nil
	}
	return own
}

func statementsOf(entries []audit.Entry) *Statements {
	type identity struct {
		clusterNumber
		at               int64
		ids, who         string
		membersAsVersion uint64
	}
	slices.SortStableFunc(entries, func(a, b audit.Entry) int { return a.Time.Compare(b.Time) })
	s, seen := new(Statements), map[identity]bool{}
	for _, e := range entries {
		into, id := &s.Erased, identity{clusterNumber: numberOf(&e), at: e.From, ids: e.Room + e.Participant + string(e.Sessions)}
		if e.Action == markAction {
			into, id = &s.Marks, identity{clusterNumber: clusterNumber{cluster: e.Cluster}, who: e.Who, membersAsVersion: e.MapVersion}
		}
		if !seen[id] {
			*into, seen[id] = append(*into, e), true
		}
	}
	return s
}

// marksBefore returns those of a cluster from before a time, in Unix ms.
func (s *Statements) marksBefore(cluster uint64, at int64) []audit.Entry {
	return slices.DeleteFunc(ofCluster(s.Marks, cluster), func(mark audit.Entry) bool { return mark.Time.UnixMilli() >= at })
}
