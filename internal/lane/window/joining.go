package window

import (
	"hash/maphash"
	"slices"

	"example.com/freezeframe/report"
)

// kinds is a set of the kinds of a sender's tracks.
type kinds uint8

const allKinds = ^kinds(0)

func kindsOf(k report.Kind) kinds { return 1 << (k % 8) }

// senderSet is a set of senders, by a hash of their names, that may hold too many.
type senderSet uint64

var senderSeed = maphash.MakeSeed()

func senderSetOf(name string) senderSet { return 1 << (maphash.String(senderSeed, name) % 64) }

// noteSenders finds out which kinds of each sender's tracks the probe reads. That is all, unless some are siblings.
func (j *judge) noteSenders() {
	l := j.legend
	j.firstTracks = lengthened(j.firstTracks[:0], len(l.senders.list))
	j.kinds = lengthened(j.kinds[:0], len(l.senders.list))
	for sender := range j.kinds {
		j.kinds[sender] = allKinds
	}
	for i := range slices.Backward(j.tracks) {
		if t := &j.tracks[i]; t.match == sibling {
			j.kinds[t.sender()] &^= kindsOf(l.streams.list[i].Kind)
		} else {
			j.firstTracks[t.sender()] = t
		}
	}
}

// treatsAlike says, by sender, whether the probe gives the same answer if the signs on all the tracks that it reads are joined.
func (j *judge) treatsAlike() []bool {
	j.alike = lengthened(j.alike[:0], len(j.firstTracks))
	for sender := range j.alike {
		j.alike[sender] = true
	}
	for i := 0; i < len(j.tracks) && j.Roll == 0; i++ { // a roll call reads no signs
		t := &j.tracks[i]
		if first := j.firstTracks[t.sender()]; t.match != sibling && (first.match != t.match || (first.idle^t.idle)&j.whole != 0) {
			j.alike[t.sender()] = false
		}
	}
	return j.alike
}

// columnFor returns the column in which the probe finds all who had a sign on a sender, or nil if the table has yet to get it.
func (j *judge) columnFor(t *table, sender uint32) *column {
	columns := t.bySender[sender]
	for i := range columns {
		if columns[i].kinds == j.kinds[sender] || !t.joinsSender(sender) {
			return &columns[i]
		}
	}
	return nil
}

// lacksColumn reports whether the table needs another column for the probe.
func (j *judge) lacksColumn(t *table, sender uint32) bool {
	return j.Roll == 0 && j.firstTracks[sender] != nil && j.columnFor(t, sender) == nil
}
