package main

import (
	"cmp"
	"fmt"
	"os"

	"example.com/freezeframe/internal/server/erasure"
	"example.com/freezeframe/internal/storage/backup"
)

// readErasures returns the erasures in the audit logs that a backup may lack.
// trusted is the operator's word that the logs are of the backup's cluster, and of true replacements of it.
func readErasures(backupPath string, logs []string, trusted bool) ([]byte, error) {
	from, err := backup.Open(backupPath)
	if err != nil {
		return nil, err
	}
	defer from.Close()
	info, err := os.Stat(backupPath)
	if err != nil {
		return nil, err
	}
	owed, err := erasure.ReadLogs(logs, &from.Manifest)
	if err != nil {
		return nil, fmt.Errorf("--erasures: %w", err)
	}
	if doubt := cmp.Or(owed.Doubt, erasure.CheckOwner(logs, &from.Manifest, info.Size())); doubt != nil && !trusted {
		return nil, fmt.Errorf("--erasures: %w. If you know that these are the right logs, --trust-logs repeats all their erasures", doubt)
	}
	return owed.Encode(), nil
}
