package command

// KindCut is the kind of Cut.
const KindCut Kind = 8

// Cut has every replica take a checkpoint at the next tick, so that all seal the same reports and only one need code them.
type Cut struct {
	// Since makes it safe to repeat: it does nothing if there is a checkpoint at this log index or later.
	Since uint64
	// Coder is the peer address of the replica that codes the blocks.
	Coder string
}
