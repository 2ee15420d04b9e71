package multiraft

// After a mistaken vouch, one index names different entries in different copies. So readers deal in marks: an index with,
// in its top bits, the era of the log that it belongs to. Marks order as the history does, and in era 0 they are the indexes.

const (
	// MarksVersion is the first cluster version at which every node reads marks.
	MarksVersion  = 3
	markIndexBits = 48
	// marked tells the members of a copy that gives marks from those of one that has yet to learn the version, so that their answers are not compared.
	marked = 1 << 63
)

func splitMark(mark uint64) (era, index uint64) {
	return mark >> markIndexBits, mark & (1<<markIndexBits - 1)
}

// Mark returns the mark of an index of the copy's log. That of 0 is 0.
func (k *Known) Mark(index uint64) uint64 {
	if era, _ := splitMark(k.Index); index != 0 {
		return era<<markIndexBits | index
	}
	return 0
}

// stamp turns the indexes into marks.
func (g *Group) stamp(k *Known) {
	if era := era(g.last().term); era != 0 && g.node.view.Load().layout.ClusterVersion() >= MarksVersion {
		k.Members, k.Index = k.Members|marked, era<<markIndexBits|k.Index
		k.Applied, k.Shown = k.Mark(k.Applied), k.Mark(k.Shown)
	}
}
