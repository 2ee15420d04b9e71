package shard

import (
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lane/summary"
	"example.com/freezeframe/internal/storage/history"
)

var _ scan.Mixed = (*view)(nil)

// PanelWindows works a block's out from its reports, as those that are stored with it have summed up everybody.
func (v *view) PanelWindows(ends clock.Span) (sets []*summary.Set, err error) {
	slots := v.Roster().Panel()
	err = v.eachBlock(ends, func(b history.Block) { sets = append(sets, v.sealedPanel(b, slots)) })
	if len(v.wanted) > 0 || err != nil {
		return nil, err
	}
	for _, stretch := range v.held.stretches(ends) {
		sets = append(sets, stretch.PanelWindows(slots))
	}
	return append(sets, v.held.lane.WaitingPanelWindows(slots, ends)), nil
}

// sealedPanel returns the windows of the panel's reports in a block, or notes that they must be read first.
func (v *view) sealedPanel(b history.Block, slots []uint32) (set *summary.Set) {
	if noted := v.panels[b.Index]; noted != nil {
		return *noted
	}
	if v.panels == nil {
		v.panels = map[uint64]**summary.Set{}
	}
	set, v.panels[b.Index] = v.keptPanel(b), &set
	if set == nil {
		v.wanted = append(v.wanted, func() (err error) {
			set, err = v.loadPanel(b, slots)
			return err
		})
	}
	return set
}

// panelKey is that of no other set, as one of everybody has no sender folded.
func (v *view) panelKey(b history.Block) cacheKey {
	key := wholeKey(blockKey{v.shard.store, b.Lane, b.Index})
	key.folded = "all but the panel"
	return key
}

func (v *view) keptPanel(b history.Block) *summary.Set {
	cached, _ := v.shard.opt.Windows.sets.Get(v.panelKey(b))
	return cached.set
}

func (v *view) loadPanel(b history.Block, slots []uint32) (*summary.Set, error) {
	v.held.summingPanel.Lock()
	defer v.held.summingPanel.Unlock()
	if set := v.keptPanel(b); set != nil {
		return set, nil
	}
	charged := 0
	set, err := v.sumUp(b, slots, &charged)
	if err != nil {
		return nil, err
	}
	v.shard.opt.Windows.sets.Put(v.panelKey(b), cachedSet{set: set}, set.Bytes())
	return set, v.charge(set, &charged)
}
