package lane

import (
	"slices"
	"sync"
	"sync/atomic"

	"example.com/freezeframe/internal/lane/summary"
	"example.com/freezeframe/report"
)

// Windows are made from many of a stretch's reports at once, which is several
// times cheaper than making them as each report arrives. How soon depends on the lane's size.
const (
	// From currentFrom sessions, they are brought up to date at each tick once a ticket has asked, so that the next does not wait.
	// A room's tickets go to one copy, so the others are spared that. The first waits about 10 ms at most.
	currentFrom = 1024
	// From storedFrom sessions, they are made when the stretch is sealed and stored with it. Below, only for a ticket.
	storedFrom = 128
	// They are stored too if the layouts list storedTracksFrom tracks in all, as where a client invents ids. Each costs a ticket 3 µs to rebuild.
	storedTracksFrom = 2048
	// They are stored too if the reports that may show trouble have storedDecodedFrom tracks in all. Each can take 600 bytes to rebuild.
	storedDecodedFrom = 64 << 10
	// They are stored too if a sender takes in galleryFrom tracks, as so few such sessions have as much to read as a large lane.
	galleryFrom = 24
)

// windows is the windows of as much of a stretch as has been asked for.
type windows struct {
	// catchingUp lets readers catch up. The stretch does not change while there are any,
	// so the first does it all before the set is read, and the others find nothing to do.
	catchingUp sync.Mutex
	set        *summary.Set
	// askedAt is one more than the stretch's reports when a question last needed the set.
	askedAt atomic.Int64
	read    cursor
	layouts []*report.Layout
	plans   []*summary.Plan // by layout
	// weighed is how many of the set's bytes WeighWindows has told of.
	weighed int
}

// Windows returns the windows of the stretch's reports. It counts as a read.
func (s *Stretch) Windows() *summary.Set {
	w, now := &s.windows, int64(s.reports)+1
	if w.askedAt.Load() != now {
		s.catchUp()
		w.askedAt.Store(now)
	}
	return w.set
}

// WindowsSlice is how many reports take a millisecond or two to add to the windows.
const WindowsSlice = 8192

// catchUp goes a slice at a time. A question that has the lane's lock then does not wait for all of a seal's work.
func (s *Stretch) catchUp() {
	for more := true; more; {
		more = s.CatchUpBy(WindowsSlice)
	}
}

// CatchUpBy adds about so many more reports to the windows, and reports whether any may be left. It counts as a read.
func (s *Stretch) CatchUpBy(reports int) (more bool) {
	w := &s.windows
	w.catchingUp.Lock()
	defer w.catchingUp.Unlock()
	if w.set == nil {
		w.set = summary.NewSet()
		w.set.KeepUntilSealed()
	}
	for _, f := range s.forms[len(w.plans):] {
		layout := f.layout()
		w.layouts, w.plans = append(w.layouts, layout), append(w.plans, w.set.Plan(layout))
	}
	r := s.reader()
	defer r.close()
	r.parsed, r.troubledOnly = w.layouts, true
	for rest := s.arena.unread(&w.read); len(rest) > 0; rest = s.arena.unread(&w.read) {
		for done := 0; len(rest) > 0; done++ {
			if done%gathered == 0 {
				w.fetchAhead(rest)
			}
			slot, plan := rest.slot(), w.plans[rest.layout()]
			r.reset()
			rest = r.add(rest)
			reports -= len(r.series)
			for i := range r.series {
				if saved := &r.series[i]; saved.plain {
					w.set.AddPlain(slot, saved.At, plan, int64(saved.dur), saved.hidden)
				} else {
					w.set.Add(slot, saved.At, saved.Layout, saved.Decode(&r.row))
				}
			}
		}
		if reports <= 0 {
			return true
		}
	}
	return false
}

// fetchAhead asks for what the next few entries will change. Each leads through four places in memory, and these waits then overlap.
func (w *windows) fetchAhead(rest entry) {
	var plans [gathered]*summary.Plan
	var slots [gathered]uint32
	n := 0
	for ; n < gathered && len(rest) > 0; n++ {
		slots[n], plans[n] = rest.slot(), w.plans[rest.layout()]
		_, rest = rest.content()
	}
	w.set.FetchFor(slots[:n], plans[:n])
}

// WorthStoring reports whether the stretch is too large to work out its windows from history when a ticket asks.
func (s *Stretch) WorthStoring() bool {
	tracks := 0
	for _, f := range s.forms {
		tracks += int(f.received)
	}
	return s.HasMany() || tracks >= storedTracksFrom || s.decoded >= storedDecodedFrom
}

// HasMany reports whether the stretch has so many sessions that a ticket reads only parts of its windows.
func (s *Stretch) HasMany() bool { return len(s.newest) >= storedFrom }

// InGallery reports whether a layout is that of a sender who takes in many others.
func InGallery(layout *report.Layout) bool {
	return inGallery(len(layout.Shape.Sent), len(layout.Shape.Received))
}

func inGallery(sent, received int) bool { return sent > 0 && received >= galleryFrom }

// IsGallery reports whether any of the stretch's reports is InGallery.
func (s *Stretch) IsGallery() bool {
	return slices.ContainsFunc(s.forms, func(f *form) bool { return inGallery(len(f.outline.Shape.Sent), int(f.received)) })
}

// KeepUp brings a large lane's windows up to date, if they have been asked for in the last few seconds. It counts as a read.
func (l *Lane) KeepUp() {
	// One stray question must not have a copy do this until the next seal.
	const reportsASession = 4
	if len(l.sessions) < currentFrom {
		return
	}
	if askedAt := int(l.open.windows.askedAt.Load()); askedAt != 0 && l.open.reports-askedAt < reportsASession*len(l.sessions) {
		l.open.catchUp()
	}
}

// MostWindowBytes bounds the memory that the signs of trouble in the unsealed reports take once their windows are made.
// That can be a hundred times the reports' own, but is next to nothing if the signs do not change.
func (l *Lane) MostWindowBytes() int {
	return l.open.decoded*summary.MostBytesPerTrack + l.open.troubledPages*summary.PageBytes
}

// WeighWindows brings the windows of the unsealed reports up to date, and returns the bytes that they have grown by since its last call.
func (l *Lane) WeighWindows() (grown int) {
	l.open.catchUp()
	w := &l.open.windows
	grown = w.set.Bytes() - w.weighed
	w.weighed += grown
	return grown
}
