package cohort

import (
	"encoding/binary"
	"slices"
	"unsafe"

	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/lib/varint"
)

// Dozens of searches read each sheet, and nearly all end after the two cheap rounds. What those read of a sheet is its digest,
// which grows with the cohorts and the sessions in trouble, and not with the marks. One that is the same for every search is kept.

// mostKeptCourses is more cohorts than a sheet has, unless some tag has a value for each person.
const mostKeptCourses = 8 * mostCourses

// Source is a sheet that is read only if no digest of it will do.
type Source struct {
	Read func() (Sheet, error)
	// Kept, if set, has the sheet's digests. It must lose them if the sheet changes, or one of its lanes is erased.
	Kept Digests
}

// SourcesOf returns those of some sheets that have any of the seconds. Nothing is kept of them.
func SourcesOf(sheets []Sheet, seconds relayvote.Seconds) (sources []Source) {
	for _, sheet := range sheets {
		if sheet.Seconds().Intersect(seconds).Len() > 0 {
			sources = append(sources, Source{Read: func() (Sheet, error) { return sheet, nil }})
		}
	}
	return sources
}

// Digests keeps those of one sheet.
type Digests interface {
	Get(DigestKind) (*Digest, bool)
	Put(DigestKind, *Digest)
}

// DigestKind tells a sheet's digests apart.
type DigestKind struct{ courses, senders, relayed bool }

// Digest has either a sheet's ordeals or its courses. It never changes.
type Digest struct {
	first int64
	// ordeals have a bit for each second of the sheet, and marks counts their reports in each.
	ordeals []ordeal
	marks   [SheetSeconds]int
	// courses has a sheetCourse for each cohort, as varints that begin at an offset in coded.
	courses []codedCourse
	coded   []byte
}

type codedCourse struct {
	cohort ID
	offset int
}

// sheetCourse counts a cohort's marks in each second of a sheet: those of the roll, and then those in trouble.
type sheetCourse [2 * SheetSeconds]int32

// Bytes is about the memory that it takes.
func (d *Digest) Bytes() int {
	const cohortsBytes = 48 // of an ordeal
	ordeals := cap(d.ordeals) * (int(unsafe.Sizeof(ordeal{})) + cohortsBytes)
	return int(unsafe.Sizeof(*d)) + ordeals + cap(d.courses)*int(unsafe.Sizeof(codedCourse{})) + cap(d.coded)
}

// digest returns the ordeals or the courses of the nth sheet. They cover at least the wanted seconds.
func (r *answering) digest(nth int, courses bool, wanted relayvote.Seconds) (*Digest, error) {
	kept, kind := r.sources[nth].Kept, DigestKind{courses, r.Senders, r.Relayed}
	mayShare := kept != nil && len(r.Without) == 0
	if mayShare {
		if d, found := kept.Get(kind); found {
			return d, nil
		}
	}
	s, err := r.open(nth)
	if err != nil {
		return nil, err
	}
	share := mayShare && s.plain && (!courses || len(s.index.cohorts) <= mostKeptCourses)
	if share {
		wanted = s.Seconds()
	}
	wanted = wanted.Intersect(s.Seconds())
	d := &Digest{first: s.First}
	if courses {
		err = r.digestCourses(d, s, wanted, share)
	} else {
		err = r.digestOrdeals(d, s, wanted)
	}
	if share && err == nil {
		kept.Put(kind, d)
	}
	return d, err
}

func (r *answering) digestOrdeals(d *Digest, s *openSheet, seconds relayvote.Seconds) error {
	// A digest is kept for minutes, so its sessions share their lists of cohorts.
	sessions, cohorts := map[uint64]uint32{}, make([][]ID, s.profileCount())
	return r.each(s, true, seconds, func(e entry) {
		at, added := numberOf(sessions, e.place<<32|uint64(e.slot))
		if added {
			if cohorts[e.profile] == nil {
				cohorts[e.profile] = s.cohortsOf(e.profile)
			}
			d.ordeals = append(d.ordeals, ordeal{session: session{s.index.places[e.place], e.slot}, cohorts: cohorts[e.profile]})
		}
		o, second := &d.ordeals[at], e.second-s.First
		for bit := range o.flags {
			o.flags[bit] |= uint64(e.flags>>bit&1) << second
		}
		d.marks[second]++
	})
}

func (r *answering) digestCourses(d *Digest, s *openSheet, seconds relayvote.Seconds, everyCohort bool) error {
	courses := make([]*sheetCourse, len(s.index.cohorts))
	for number, id := range s.index.cohorts {
		if everyCohort || r.followed[id] != nil {
			courses[number] = new(sheetCourse)
		}
	}
	for half, inTrouble := range [...]bool{false, true} {
		err := r.each(s, inTrouble, seconds, func(e entry) {
			at := half*SheetSeconds + int(e.second-s.First)
			for _, number := range s.numbersOf(e.profile) {
				if course := courses[number]; course != nil {
					course[at]++
				}
			}
		})
		if err != nil {
			return err
		}
	}
	for number, id := range s.index.cohorts {
		if courses[number] == nil || *courses[number] == (sheetCourse{}) {
			continue
		}
		d.courses = append(d.courses, codedCourse{id, len(d.coded)})
		for _, count := range courses[number] {
			d.coded = binary.AppendUvarint(d.coded, uint64(count))
		}
	}
	return nil
}

// addCourses adds the digest's part of some courses, which are of the given seconds.
func (d *Digest) addCourses(courses map[ID]*Course, seconds relayvote.Seconds) {
	for _, coded := range d.courses {
		c, at := courses[coded.cohort], coded.offset
		if c == nil {
			continue
		}
		for _, sums := range [...][]int32{c.Roll, c.Troubled} {
			for second := d.first; second < d.first+SheetSeconds; second++ {
				var count uint64
				if count, at = varint.At(d.coded, at); count != 0 && within(seconds, second) {
					sums[second-seconds.First] += int32(count)
				}
			}
		}
	}
}

// ordeals returns those of the sessions that were in trouble.
func (r *answering) ordeals() (all []ordeal, _ error) {
	sessions, inScope := map[session]uint32{}, uint64(1)<<r.Seconds.Len()-1
	for nth := range r.sources {
		d, err := r.digest(nth, false, r.Seconds)
		if err != nil {
			return nil, err
		}
		seconds := r.Seconds.Intersect(relayvote.Seconds{First: d.first, Next: d.first + SheetSeconds})
		if seconds.Len() == 0 {
			continue
		}
		for _, marks := range d.marks[seconds.First-d.first : seconds.Next-d.first] {
			r.Marks += marks
		}
		ofScope := func(ofSheet uint64) uint64 {
			return ofSheet >> (seconds.First - d.first) << (seconds.First - r.Seconds.First) & inScope
		}
		all = slices.Grow(all, len(d.ordeals))
		for i := range d.ordeals {
			part := &d.ordeals[i]
			if ofScope(part.troubled()) == 0 {
				continue
			}
			at, added := numberOf(sessions, part.session)
			if added {
				all = append(all, ordeal{session: part.session, cohorts: part.cohorts})
			}
			for bit, flagged := range part.flags {
				all[at].flags[bit] |= ofScope(flagged)
			}
		}
	}
	return all, nil
}
