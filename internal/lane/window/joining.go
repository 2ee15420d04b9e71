package window

import "hash/maphash"

// joining says which trails a raster joins. The zero value joins all of each sender's tracks, which suits nearly all probes.
type joining struct {
	// ignored has the kinds of senders' tracks whose marks are left out, as a probe of a lost picture reads none of the voice.
	ignored nameSet
	// apart has the senders whose tracks are neither joined nor ignored. That suits any probe, but takes three times as long.
	apart nameSet
}

// nameSet is a set of names, by a hash, that may hold too many.
type nameSet uint64

var nameSeed = maphash.MakeSeed()

func senderSetOf(name string) nameSet { return 1 << (maphash.String(nameSeed, name) % 64) }

func kindSetOf(s *Stream) nameSet {
	return 1 << ((maphash.String(nameSeed, s.From) + uint64(s.Kind)) % 64)
}

func (j joining) plus(other joining) joining {
	return joining{j.ignored | other.ignored, j.apart | other.apart}
}

// applyTo tells a table of the senders and tracks that its legend has gained.
func (j joining) applyTo(t *table) {
	for _, name := range t.senders.list[len(t.joined):] {
		t.joined = append(t.joined, j.apart&senderSetOf(name) == 0)
	}
	for i := len(t.ignored); i < len(t.tracks); i++ {
		t.ignored = append(t.ignored, t.joined[t.tracks[i].sender()] && j.ignored&kindSetOf(&t.streams.list[i]) != 0)
	}
}

// lacks returns what must be added to a table's joining before it suits the probe.
func (j *judge) lacks(t *table) (more joining) {
	if j.Roll != 0 {
		return more // a roll call reads no signs
	}
	alike := j.treatsAlike()
	for i := range j.tracks {
		switch of, stream := &j.tracks[i], &t.streams.list[i]; {
		case !t.joined[of.sender()]:
		case !alike[of.sender()] || t.ignored[i] && of.match != sibling:
			more.apart |= senderSetOf(stream.From)
		case !t.ignored[i] && of.match == sibling:
			more.ignored |= kindSetOf(stream)
		}
	}
	return more
}

// treatsAlike says, by sender, whether the probe gives the same answer if the signs on all their tracks are joined, but for siblings.
func (j *judge) treatsAlike() []bool {
	j.alike = lengthened(j.alike[:0], len(j.firstTracks))
	for sender := range j.alike {
		j.alike[sender] = true
	}
	for i := range j.tracks {
		t := &j.tracks[i]
		if first := j.firstTracks[t.sender()]; t.match != sibling && (first.match != t.match || (first.idle^t.idle)&j.whole != 0) {
			j.alike[t.sender()] = false
		}
	}
	return j.alike
}

// siblings says, by track, whether the probe reads none of its marks.
func (j *judge) siblings() []bool {
	all := make([]bool, len(j.tracks))
	for i := range j.tracks {
		all[i] = j.tracks[i].match == sibling || j.Roll != 0
	}
	return all
}
