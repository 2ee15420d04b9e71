package wal

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"
)

const (
	defaultTidyEvery = time.Second
	// segmentAge is when a segment with cut entries in it is closed, so that they leave a quiet node's disk too.
	segmentAge = 5 * time.Second
	// A segment with less than one cheapShare of a full one still live is worth carrying at once.
	cheapShare = 256
	// carryAge is past the time in which a working group cuts its entries by itself.
	carryAge = 90 * time.Second
	// carrySegments of waste start the carrying at any age.
	carrySegments = 32
)

func (w *WAL) tidyLoop(ctx context.Context) {
	ticker := time.NewTicker(w.options.tidyEvery)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case now := <-ticker.C:
			w.tidy(now)
		}
	}
}

// tidy takes one step toward a log that holds only what is needed.
func (w *WAL) tidy(now time.Time) {
	w.removeObsolete()
	if oldest := w.pinned(now); oldest != nil {
		w.carry(oldest)
	}
	diskBytes.Set(float64(w.DiskBytes()))
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.segments) == 0 {
		return
	}
	newest := w.segments[len(w.segments)-1]
	w.rotate = w.rotate || newest.live < newest.held && now.Sub(newest.born) > segmentAge
	// An empty frame proves that the one before it was synced, and makes it durable that a segment is unused.
	w.seal = !w.sealed || len(w.segments) > 1 && w.segments[0].live == 0
	if w.rotate || w.seal || len(w.dirty) > 0 {
		w.hurry()
	}
}

func (w *WAL) removeObsolete() {
	w.files.Lock()
	w.mu.Lock()
	var unused []*segment
	for len(w.segments) > 0 && w.segments[0].number <= w.obsolete {
		unused, w.segments = append(unused, w.segments[0]), w.segments[1:]
	}
	w.mu.Unlock()
	w.files.Unlock()
	for _, s := range unused {
		if err := errors.Join(s.file.Close(), w.fs.Remove(w.path(s.number))); err != nil {
			slog.Warn("cannot remove a segment of the log", "err", err)
		}
	}
}

// Scrub has all that has been cut so far leave the disk, even where that means writing much of the log again.
// A segment is left to fall empty by itself until it is as old as patience or carryAge.
func (w *WAL) Scrub(patience time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	// A frame that is being written may start one more segment.
	w.scrubTo, w.scrubAge = w.segments[len(w.segments)-1].number+1, min(patience, carryAge)
}

// pinned returns the oldest segment in use if it is worth freeing: because that is cheap, because
// a slow group holds it, and with it a log that is mostly waste, or because it is being scrubbed.
func (w *WAL) pinned(now time.Time) *segment {
	w.mu.Lock()
	defer w.mu.Unlock()
	i := slices.IndexFunc(w.segments, func(s *segment) bool { return s.live > 0 })
	if i < 0 || i == len(w.segments)-1 || w.failure != nil || w.backlog.Load() > w.options.SegmentBytes {
		return nil
	}
	var live, waste int64
	for _, s := range w.segments[i:] {
		live, waste = live+s.live, waste+s.held-s.live
	}
	oldest := w.segments[i]
	age := now.Sub(oldest.born)
	cheap := oldest.live < w.options.SegmentBytes/cheapShare && age > segmentAge && waste > 0
	scrubbed := oldest.number <= w.scrubTo && age > w.scrubAge
	if cheap || scrubbed || waste > live && (age > carryAge || waste > carrySegments*w.options.SegmentBytes) {
		return oldest
	}
	return nil
}

// carry writes the live entries of a segment again, at the head of the log.
func (w *WAL) carry(from *segment) {
	for _, l := range w.Logs() {
		w.mu.Lock()
		slots := slices.DeleteFunc(slices.Clone(l.slots), func(s *slot) bool { return s.segment != from })
		w.mu.Unlock()
		for _, s := range slots {
			w.mu.Lock()
			source := *s
			w.mu.Unlock()
			// Only this goroutine removes segments, so it needs no lock to read one.
			data, err := l.read(&source)
			if err != nil {
				break // the group sees the fault
			}
			w.mu.Lock()
			if l.at(s.index) == s {
				l.unwritten = append(l.unwritten, placed{slot: s, data: data})
				w.backlog.Add(s.weight())
				l.touch(false)
			}
			w.mu.Unlock()
		}
	}
}
