package history

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strconv"

	"example.com/freezeframe/internal/storage/objectstore"
)

// A cluster deletes the packs that it does not know in a folder that it is handed. If the operator has named the wrong
// cluster, those are all the packs that the true heir needs. So a cluster takes up only the folders of its own line of
// restores. The first cluster of a line is its origin, and each later one notes that origin in the archive.

func originNotes(cluster uint64) string { return fmt.Sprintf("%016x/origin", cluster) }

// putNote leaves an object whose name is a cluster's id.
func putNote(ctx context.Context, objects objectstore.Store, under string, id, writer uint64) error {
	err := objects.Put(ctx, fmt.Sprintf("%s/%016x", under, id), objectstore.Absent, ownerContent(writer, 0))
	if errors.Is(err, objectstore.ErrConflict) {
		return nil
	}
	return err
}

func listNotes(ctx context.Context, objects objectstore.Store, under string) (ids []uint64, _ error) {
	notes, err := objects.List(ctx, under, "")
	for _, note := range notes {
		if id, unnamed := strconv.ParseUint(path.Base(note.Key), 16, 64); unnamed == nil {
			ids = append(ids, id)
		}
	}
	return ids, err
}

func (a *Archiver) noteOrigin(ctx context.Context) error {
	archive := a.store.archive
	if a.originNoted || archive.Origin == 0 {
		return nil
	}
	err := putNote(ctx, archive.objects, originNotes(a.cluster), archive.Origin, a.cluster)
	a.originNoted = err == nil
	return err
}

func (a *Archive) isOfLine(ctx context.Context, folder uint64) (bool, error) {
	if a.Origin == 0 {
		return false, nil
	}
	origins, err := listNotes(ctx, a.objects, originNotes(folder))
	return slices.ContainsFunc(append(origins, folder), func(origin uint64) bool { return a.SameLine(origin, a.Origin) }), err
}
