// Package backup is the archive of a whole cluster: a ZIP file with one history snapshot for each shard.
package backup

import (
	"archive/zip"
	"fmt"
	"io"
	"time"

	"github.com/go-json-experiment/json"
)

const (
	version      = 1
	manifestName = "backup.json"
)

// Manifest describes an archive.
type Manifest struct {
	Version int       `json:"version"`
	Shards  int       `json:"shards"`
	Taken   time.Time `json:"taken"`
	// FoundingShards is 0 in a backup of release 1.0.0, which added none.
	FoundingShards int `json:"founding_shards"`
}

func shardName(shard uint32) string { return fmt.Sprintf("shard-%d", shard) }

// Write writes the archive of the shards' snapshots. One that was cut short does not open.
func Write(w io.Writer, taken time.Time, foundingShards int, snapshots []io.Reader) error {
	archive := zip.NewWriter(w)
	manifest, err := archive.Create(manifestName)
	if err != nil {
		return err
	}
	if err := json.MarshalWrite(manifest, Manifest{Version: version, Shards: len(snapshots), FoundingShards: foundingShards, Taken: taken.UTC()}); err != nil {
		return err
	}
	for shard, snapshot := range snapshots {
		file, err := archive.CreateHeader(&zip.FileHeader{Name: shardName(uint32(shard)), Method: zip.Store, Modified: taken})
		if err != nil {
			return err
		}
		if _, err := io.Copy(file, snapshot); err != nil {
			return err
		}
	}
	return archive.Close()
}

// Archive is an open backup.
type Archive struct {
	Manifest
	files *zip.ReadCloser
}

// Open opens the backup at path.
func Open(path string) (*Archive, error) {
	files, err := zip.OpenReader(path)
	if err != nil {
		return nil, fmt.Errorf("%s is not a whole backup: %w", path, err)
	}
	a := &Archive{files: files}
	if err := a.readManifest(); err != nil {
		_ = a.Close()
		return nil, fmt.Errorf("backup %s: %w", path, err)
	}
	return a, nil
}

// Check reads all of the backup at path, and compares each part with its checksum.
func Check(path string) error {
	a, err := Open(path)
	if err != nil {
		return err
	}
	defer a.Close()
	for shard := range uint32(a.Shards) {
		snapshot, err := a.Snapshot(shard)
		if err == nil {
			_, err = io.Copy(io.Discard, snapshot)
			_ = snapshot.Close()
		}
		if err != nil {
			return fmt.Errorf("shard %d: %w", shard, err)
		}
	}
	return nil
}

func (a *Archive) readManifest() error {
	file, err := a.files.Open(manifestName)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := json.UnmarshalRead(file, &a.Manifest); err != nil {
		return err
	}
	if a.Version != version {
		return fmt.Errorf("it has version %d; this release reads version %d", a.Version, version)
	}
	return nil
}

// Snapshot opens one shard's snapshot.
func (a *Archive) Snapshot(shard uint32) (io.ReadCloser, error) {
	return a.files.Open(shardName(shard))
}

// Close closes the file.
func (a *Archive) Close() error { return a.files.Close() }
