package erasure

import (
	"log/slog"
	"slices"

	"example.com/freezeframe/internal/server/audit"
)

// Statements is what some audit logs say of erasures, without the repeats that each start of a node adds.
type Statements struct {
	Erased []audit.Entry `json:"erased"`
	// Marks has each node's first one for each set of members.
	Marks []audit.Entry `json:"marks"`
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
