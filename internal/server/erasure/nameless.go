package erasure

import (
	"bytes"
	"fmt"
	"os"
	"time"

	"example.com/freezeframe/internal/server/audit"
	"example.com/freezeframe/internal/storage/backup"
	"example.com/freezeframe/internal/storage/recording"
)

const (
	backupAction = "backup"
	// A backup's request is logged as it ends. It has taken at most backupSetUp, and then its bytes' time at slowestBackup a second.
	backupSetUp   = 2 * time.Minute
	slowestBackup = 100 << 10
	longestBackup = 12 * time.Hour
	// logSlack allows for an entry that has the time at which its request came.
	logSlack = time.Minute
)

// CheckOwner fails for every backup from before release 4.0.0, and says what the audit logs show of it.
//
// Neither names its cluster, so with another cluster's logs the restore would repeat the wrong erasures. The right logs have
// the request for that very backup. That proves nothing, as one job may back up several clusters, but helps the operator to decide.
func CheckOwner(logs []string, from *backup.Manifest, backupBytes int64) error {
	if from.Origin != 0 {
		return nil
	}
	paths, err := audit.WithRotated(logs)
	if err != nil {
		return err
	}
	took := min(longestBackup, backupSetUp+time.Duration(backupBytes/slowestBackup)*time.Second)
	for _, path := range paths {
		found, err := logsBackup(path, from.Taken, took)
		if err != nil {
			return err
		}
		if found {
			return fmt.Errorf("a backup from before release 4.0.0 does not name its cluster, so nothing proves that these logs are that cluster's. "+
				"%s has a request for a backup at about %s, when this one was taken, but so may another cluster's log", path, from.Taken.Format(time.RFC3339))
		}
	}
	return fmt.Errorf("none of these logs has the request for this backup, of %s, so they are too few or another cluster's. "+
		"A backup from before release 4.0.0 needs the logs of all that release's nodes and edges", from.Taken.Format(time.RFC3339))
}

func logsBackup(path string, taken time.Time, took time.Duration) (found bool, _ error) {
	file, err := os.Open(path)
	if err != nil {
		return false, err
	}
	defer file.Close()
	err = recording.EachLine(path, file, func(_ recording.Position, line []byte) error {
		if !bytes.Contains(line, []byte(backupAction)) {
			return nil
		}
		for _, part := range splitTorn(line) {
			e, err := parseEntry(part)
			after := e.Time.Sub(taken)
			found = found || err == nil && e.Action == backupAction && e.Outcome == "ok" && -logSlack <= after && after <= took
		}
		return nil
	})
	return found, err
}
