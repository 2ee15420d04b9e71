// Package backup is a whole cluster in one file: a ZIP file with one history snapshot for each shard.
package backup

import (
	"archive/zip"
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/klauspost/compress/flate"

	"example.com/freezeframe/internal/storage/history"
)

const (
	version      = 1
	manifestName = "backup.json"
)

// Manifest describes a backup.
type Manifest struct {
	Version int       `json:"version"`
	Shards  int       `json:"shards"`
	Taken   time.Time `json:"taken"`
	// FoundingShards is 0 in a backup of release 1.0.0, which added none.
	FoundingShards int `json:"founding_shards"`
	// Edges is above 0 if clients came through edges. Releases up to 2.0.0 do not say.
	Edges int `json:"edges,omitzero"`
	// Cluster and Origin are as in its cluster's map, and Members are the peer addresses of its nodes.
	// Releases before 4.0.0 say none of these.
	Cluster uint64   `json:"cluster,omitzero,string"`
	Origin  uint64   `json:"origin,omitzero,string"`
	Members []string `json:"members,omitempty"`
	// Host names the machine that took the backup, which loopback addresses mean. Releases before 6.0.0 do not say.
	Host string `json:"host,omitzero"`
	// TokenOrigin is set if the cluster's tokens name another origin than its own.
	TokenOrigin uint64 `json:"token_origin,omitzero,string"`
	// Founded, in Unix ms, is zero for a cluster that was founded before release 4.0.0, and RestoredFrom unless it was founded from a backup.
	Founded      int64  `json:"founded_ms,omitzero"`
	RestoredFrom Source `json:"restored_from,omitzero"`
	// Erasures is the number of the last erasure that the backup is sure to have, with all before it.
	Erasures uint64 `json:"erasures,omitzero"`
	// UndoneFrom is set by release 3.1.0 if its cluster was itself restored, and may not have repeated the erasures since then.
	UndoneFrom time.Time `json:"undone_from,omitzero"`
}

// Source names a backup by its cluster, which is 0 before release 4.0.0, and its time in Unix ms.
type Source struct {
	Cluster uint64 `json:"cluster,string"`
	Taken   int64  `json:"taken_ms"`
}

// Source returns the backup's name.
func (m *Manifest) Source() Source { return Source{m.Cluster, m.Taken.UnixMilli()} }

// Continues reports whether the backup's cluster has had all that an earlier backup holds, so that it may take that one's place.
// A restored cluster has had what its own backup held, and nothing that the old cluster saved later.
// A backup from before release 4.0.0 may be of any cluster, so an upgraded one cannot claim it.
func (m *Manifest) Continues(earlier *Manifest) bool {
	was := earlier.Source()
	if was.Cluster == m.Cluster {
		return true
	}
	replaces := m.Origin != m.Cluster // A trial is its own origin.
	if was.Cluster == 0 {
		return replaces && was == m.RestoredFrom
	}
	return replaces && was.Cluster == m.RestoredFrom.Cluster && was.Taken <= m.RestoredFrom.Taken
}

// LacksErasuresFrom returns the time from which the backup may hold what has been erased.
func (m *Manifest) LacksErasuresFrom() time.Time {
	if m.UndoneFrom.IsZero() || m.Taken.Before(m.UndoneFrom) {
		return m.Taken
	}
	return m.UndoneFrom
}

func shardName(shard uint32) string { return fmt.Sprintf("shard-%d", shard) }

// Write writes the backup of the shards' snapshots, and fills in the manifest's Version and Shards. One that was cut short does not open.
func Write(w io.Writer, m Manifest, snapshots []io.Reader) error {
	m.Version, m.Shards, m.Taken = version, len(snapshots), m.Taken.UTC()
	archive := zip.NewWriter(w)
	// A thin backup is mostly rosters. Blocks do not compress, and this passes over them quickly.
	archive.RegisterCompressor(zip.Deflate, func(out io.Writer) (io.WriteCloser, error) { return flate.NewWriter(out, flate.BestSpeed) })
	manifest, err := archive.Create(manifestName)
	if err != nil {
		return err
	}
	if err := json.MarshalWrite(manifest, m); err != nil {
		return err
	}
	for shard, snapshot := range snapshots {
		file, err := archive.CreateHeader(&zip.FileHeader{Name: shardName(uint32(shard)), Method: zip.Deflate, Modified: m.Taken})
		if err != nil {
			return err
		}
		if _, err := io.Copy(file, snapshot); err != nil {
			return err
		}
	}
	return archive.Close()
}

// Begins reports whether a file begins as Write begins one, so that it is a backup even if the rest is damaged.
// Spreadsheets and many other files are ZIP files too, but their first entry is not the manifest.
func Begins(file io.Reader) (bool, error) {
	// The places are those of a ZIP entry's local header.
	const signature, nameLengthAt, nameAt = "PK\x03\x04", 26, 30
	start, err := io.ReadAll(io.LimitReader(file, int64(nameAt+len(manifestName))))
	if err != nil || len(start) < nameAt {
		return false, err
	}
	named := int(binary.LittleEndian.Uint16(start[nameLengthAt:])) == len(manifestName) && string(start[nameAt:]) == manifestName
	return string(start[:len(signature)]) == signature && named, nil
}

// File is an open backup.
type File struct {
	Manifest
	files *zip.Reader
	// opened is nil unless Open made the File.
	opened *os.File
}

// Open opens the backup at path. The caller must Close it.
func Open(path string) (*File, error) {
	opened, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	var a *File
	info, err := opened.Stat()
	if err == nil {
		a, err = Read(opened, info.Size())
	}
	if err != nil {
		_ = opened.Close()
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	a.opened = opened
	return a, nil
}

// Read opens a backup whose file the caller keeps open.
func Read(file io.ReaderAt, size int64) (*File, error) {
	files, err := zip.NewReader(file, size)
	if err != nil {
		return nil, fmt.Errorf("it is not a whole backup: %w", err)
	}
	files.RegisterDecompressor(zip.Deflate, flate.NewReader)
	a := &File{files: files}
	return a, a.readManifest()
}

// Check reads all of the backup, and compares each part with its checksum.
// It returns how many parts of rooms it lacks because the archive had lost them.
func (a *File) Check() (lost uint64, _ error) {
	for shard := range uint32(a.Shards) {
		parts, err := a.check(shard)
		if err != nil {
			return 0, fmt.Errorf("shard %d: %w", shard, err)
		}
		lost += parts
	}
	return lost, nil
}

func (a *File) check(shard uint32) (lost uint64, err error) {
	snapshot, err := a.Snapshot(shard)
	if err != nil {
		return 0, err
	}
	defer snapshot.Close()
	lost, err = history.Lost(snapshot)
	if err == nil {
		_, err = io.Copy(io.Discard, snapshot)
	}
	return lost, err
}

func (a *File) readManifest() error {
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
func (a *File) Snapshot(shard uint32) (io.ReadCloser, error) {
	return a.files.Open(shardName(shard))
}

// RefersToArchive reports whether the backup leaves some blocks to the archive of the cluster that it is of.
func (a *File) RefersToArchive() (refers bool, _ error) {
	for shard := uint32(0); int(shard) < a.Shards && !refers; shard++ {
		snapshot, err := a.Snapshot(shard)
		if err != nil {
			return false, err
		}
		refers, err = history.RefersToArchive(snapshot)
		_ = snapshot.Close()
		if err != nil {
			return false, err
		}
	}
	return refers, nil
}

// Close closes the file.
func (a *File) Close() error { return a.opened.Close() }
