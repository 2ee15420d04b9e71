package erasure

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/shard/eraser"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/server/audit"
	"example.com/freezeframe/internal/storage/backup"
)

// Owed is the erasures that a backup may lack.
type Owed struct {
	// Erasures are in the order of their numbers. Those from before release 4.0.0 have none, and come last.
	Erasures []Erasure
	// UndoneBefore is when the backup was taken. An earlier erasure that it lacks was undone, by a false vouch or by a restore
	// before release 4.0.0. That cluster then served, and so may have taken a later meeting into the erased room.
	UndoneBefore int64
	// Nodes are the last members of the last cluster to have served. The backup may name earlier ones, or none.
	Nodes []string `cbor:",omitempty"`
	// NodesBeside are those of the younger clusters that have run beside that one.
	NodesBeside []string `cbor:",omitempty"`
	// TokenOrigin is that of the last cluster to have served, which may be younger than the backup.
	TokenOrigin uint64 `cbor:",omitempty"`
	// Doubt, if set, says why the erasures may be repeated only on the operator's word.
	Doubt error `cbor:"-"`
	// afterVouch says that the cluster has gone on since the erasures, as one that is restored has not.
	afterVouch bool
}

// ReadLogs finds what a backup is owed in audit logs, and in the files that they were rotated into.
// It fails unless the logs show that they hold every erasure since the backup.
func ReadLogs(logs []string, from *backup.Manifest) (*Owed, error) {
	paths, err := audit.WithRotated(logs)
	if err != nil {
		return nil, err
	}
	// A backup from before release 4.0.0 has no origin, and its cluster logged an erasure only as a request.
	old := from.Origin == 0
	var marks, numbered, requests []audit.Entry
	for _, path := range paths {
		entries, err := readLog(path, old)
		if err != nil {
			return nil, err
		}
		for _, e := range entries {
			switch {
			case e.Origin != 0 && !placement.SameLine(e.Origin, cmp.Or(from.Origin, placement.UnknownOrigin)):
				// It is a trial's, or another cluster's.
			case e.Action == markAction:
				marks = append(marks, e)
			case e.Action == erasedAction:
				numbered = append(numbered, e)
			default:
				requests = append(requests, e)
			}
		}
	}
	line := lineOf(slices.Concat(marks, numbered), from)
	since, owed := from.LacksErasuresFrom(), new(Owed)
	for i, c := range line.ends(from) {
		own := ofCluster(marks, c.id)
		if err := checkWhole(own, ofCluster(numbered, c.id), from); err != nil {
			return nil, c.explain(err, from)
		}
		if i == 0 { // a younger one has run beside it, as a rehearsal does
			owed.Nodes, owed.TokenOrigin = latestNodes(own), own[0].TokenOrigin
		} else {
			owed.NodesBeside = append(owed.NodesBeside, latestNodes(own)...)
		}
	}
	// The time finds those of a cluster that was restored from an earlier backup, and so has used the same numbers again.
	reused := reusedNumbers(numbered)
	numbered = slices.DeleteFunc(numbered, func(e audit.Entry) bool {
		return !line.has(e.Cluster) || e.Erasure <= from.Erasures && e.From < since.UnixMilli() && !reused[numberOf(&e)]
	})
	owed.Doubt = line.checkUnforked(numbered, from)
	slices.SortStableFunc(numbered, func(a, b audit.Entry) int { return cmp.Compare(a.Erasure, b.Erasure) })
	owed.Erasures = distinct(slices.Concat(numbered, unnumberedSince(since, requests)))
	abridge(owed.Erasures, owedBytes)
	owed.UndoneBefore = from.Taken.UnixMilli()
	return owed, nil
}

// clusterNumber is an erasure's number in one cluster's list.
type clusterNumber struct{ cluster, number uint64 }

func numberOf(e *audit.Entry) clusterNumber { return clusterNumber{e.Cluster, e.Erasure} }

// reusedNumbers finds those that a cluster gave to two erasures. It had then lost the first with two of its copies, so its backups lack that one.
func reusedNumbers(numbered []audit.Entry) map[clusterNumber]bool {
	times, reused := map[clusterNumber]int64{}, map[clusterNumber]bool{}
	for _, e := range numbered {
		if at, seen := times[numberOf(&e)]; seen && at != e.From {
			reused[numberOf(&e)] = true
		}
		times[numberOf(&e)] = e.From
	}
	return reused
}

func ofCluster(entries []audit.Entry, cluster uint64) []audit.Entry {
	return slices.DeleteFunc(slices.Clone(entries), func(e audit.Entry) bool { return e.Cluster != cluster })
}

func latestNodes(marks []audit.Entry) []string {
	return slices.MaxFunc(marks, func(a, b audit.Entry) int { return cmp.Compare(a.MapVersion, b.MapVersion) }).Nodes
}

// checkWhole says why one cluster's statements may lack an erasure since a backup.
func checkWhole(marks, numbered []audit.Entry, from *backup.Manifest) error {
	if len(marks)+len(numbered) == 0 {
		return errors.New("none of these is the audit log of a node of the backup's cluster, or of one that has replaced it since")
	}
	if err := checkMajority(marks); err != nil {
		return err
	}
	logged, highest, after := map[uint64]bool{}, uint64(0), from.Erasures
	for _, e := range numbered {
		logged[e.Erasure] = true
	}
	for _, e := range slices.Concat(marks, numbered) {
		highest = max(highest, e.Erasure)
	}
	if highest < after && marks[0].Cluster == from.Cluster {
		return fmt.Errorf("these logs end before the backup: it has %d erasures, and they have only %d. Give the logs as they were when the cluster was lost", after, highest)
	}
	for number := after + 1; number <= highest; number++ {
		if !logged[number] {
			return fmt.Errorf("these logs have a gap: the backup lacks the erasures from number %d to %d, and none of the logs has number %d. Add the other nodes' logs, or older files of these",
				after+1, highest, number)
		}
	}
	return nil
}

// checkMajority fails unless one cluster's marks are those of a majority of its nodes.
func checkMajority(marks []audit.Entry) error {
	if len(marks) == 0 {
		return errors.New("these logs are too few: no node has finished logging the erasures in them")
	}
	nodes := latestNodes(marks)
	lacking := slices.DeleteFunc(slices.Clone(nodes), func(node string) bool {
		return slices.ContainsFunc(marks, func(mark audit.Entry) bool { return mark.Who == node })
	})
	if have := len(nodes) - len(lacking); have < majorityOf(nodes) {
		return fmt.Errorf("these logs are too few: they are of %d of the cluster's %d nodes, and only those of a majority are sure to hold every erasure. Add %d more of %s",
			have, len(nodes), majorityOf(nodes)-have, strings.Join(lacking, ", "))
	}
	return nil
}

// unnumberedSince keeps the requests by which releases before 4.0.0 made an erasure, even one that found nothing.
func unnumberedSince(since time.Time, requests []audit.Entry) (kept []audit.Entry) {
	for _, e := range requests {
		hashed := e.RoomHash != "" || e.ParticipantHash != ""
		if e.Erasure != 0 || e.Time.Before(since) || e.Outcome != "ok" && !hashed && !namesUnfound(&e) {
			continue
		}
		if hashed {
			e.Room, e.Participant = "", ""
		}
		// Releases up to 2.0.0 gave only the end of the request.
		e.From = cmp.Or(e.From, e.Time.UnixMilli())
		kept = append(kept, e)
	}
	return kept
}

// namesUnfound reports whether a request found nothing, and was logged with all its ids, as it was up to release 2.0.0.
func namesUnfound(e *audit.Entry) bool {
	code := apierr.Code(e.Outcome)
	whole := (e.Room != "" || e.Action == "erase_person") && (e.Participant != "" || e.Action == "erase_room")
	return whole && (code == apierr.UnknownRoom || code == apierr.UnknownParticipant)
}

// erasureIn returns an entry's erasure, without its sessions.
func erasureIn(entry *audit.Entry) Erasure {
	e := made(entry.Room, entry.Participant, entry.From)
	if !e.HasIDs() {
		e.Hashes, _ = parseHashes(entry.RoomHash, entry.ParticipantHash)
	}
	return e
}

// distinct returns each erasure once, with its ids if any entry has them, and the sessions of all.
func distinct(entries []audit.Entry) (erasures []Erasure) {
	places, pieces := map[identity]int{}, map[piece]bool{}
	for _, entry := range entries {
		e := erasureIn(&entry)
		place, seen := places[e.identity()]
		if !seen {
			place, erasures = len(erasures), append(erasures, e)
			places[e.identity()] = place
		}
		known := &erasures[place]
		if e.HasIDs() {
			known.Room, known.Participant = e.Room, e.Participant
		}
		if one := (piece{e.identity(), eraser.HashOf(string(entry.Sessions))}); !pieces[one] {
			met, _ := decodeSessions(entry.Sessions) // which reading the log has checked
			known.Sessions, pieces[one] = append(known.Sessions, met...), true
		}
	}
	return erasures
}
