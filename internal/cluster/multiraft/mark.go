package multiraft

// After a mistaken vouch, one index names different entries in different copies. So readers deal in marks: an index with,
// in its top bits, a tag for the era of the log that it belongs to. The tag of era 0 is 0, and a mark with that is good in any era.

const (
	markIndexBits = 48
	markTags      = 1<<(64-markIndexBits) - 1
)

func eraTag(era uint64) uint64 {
	if era == 0 {
		return 0
	}
	return 1 + era%markTags
}

func splitMark(mark uint64) (tag, index uint64) {
	return mark >> markIndexBits, mark & (1<<markIndexBits - 1)
}

// Mark returns the mark of an index of the copy's log. That of 0 is 0.
func (k *Known) Mark(index uint64) uint64 {
	if tag, _ := splitMark(k.Index); index != 0 {
		return tag<<markIndexBits | index
	}
	return 0
}

// stamp turns the indexes into marks.
func (g *Group) stamp(k *Known) {
	if tag := eraTag(era(g.last().term)); tag != 0 {
		k.Index = tag<<markIndexBits | k.Index
		k.Applied, k.Shown = k.Mark(k.Applied), k.Mark(k.Shown)
	}
}

// hasTag reports whether the copy's history is that of a mark's era.
func (g *Group) hasTag(tag uint64) bool {
	return g.eras.failed == nil && (tag == 0 || tag == eraTag(g.era()) || tag == eraTag(era(g.last().term)))
}

// AtLeast returns a mark that includes two others. If the first is 0 or their eras differ, that is 0, which asks for a read barrier.
func AtLeast(mark, floor uint64) uint64 {
	tag, index := splitMark(mark)
	floorTag, floorIndex := splitMark(floor)
	if mark == 0 || floorTag != 0 && floorTag != tag {
		return 0
	}
	return tag<<markIndexBits | max(index, floorIndex)
}
