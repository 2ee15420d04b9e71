package shard

import (
	"strconv"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/roster"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lane/summary"
	"example.com/freezeframe/internal/storage/history"
)

var (
	_ scan.Mixed        = (*view)(nil)
	_ scan.MixedCaching = (*view)(nil)
)

// PanelWindows works a block's out from its reports, as those that are stored with it have summed up everybody.
func (v *view) PanelWindows(ends clock.Span) (sets []*summary.Set, err error) {
	picked := v.Roster().Panel()
	err = v.eachBlock(ends, func(b history.Block) { sets = append(sets, v.sealedPanel(b, picked)) })
	if len(v.wanted) > 0 || err != nil {
		return nil, err
	}
	return append(sets, v.unsealedPanel(ends)...), nil
}

func (v *view) PanelOutline(ends clock.Span) (stored []uint64, unsealed []*summary.Set, known bool) {
	stored, known = v.storedSerials(ends)
	return stored, v.unsealedPanel(ends), known
}

// unsealedPanel has the order of unsealedWindows.
func (v *view) unsealedPanel(ends clock.Span) []*summary.Set {
	picked := v.Roster().Panel()
	sets := v.held.lane.WaitingPanelWindows(picked, ends)
	for _, stretch := range v.held.stretches(ends) {
		sets = append(sets, stretch.PanelWindows(picked))
	}
	return sets
}

// sealedPanel returns the windows of the panel's reports in a block, or notes that they must be read first.
func (v *view) sealedPanel(b history.Block, picked *roster.Panel) (set *summary.Set) {
	// No set of everybody has a sender folded. The panel's slots are numbered anew if the roster is replaced.
	key := wholeKey(blockKey{v.shard.store, b.Lane, b.Index})
	key.folded = strconv.FormatUint(picked.Serial, 10)
	if noted := v.panels[key]; noted != nil {
		return *noted
	}
	if v.panels == nil {
		v.panels = map[cacheKey]**summary.Set{}
	}
	cached, _ := v.shard.opt.Windows.sets.Get(key)
	set, v.panels[key] = cached.set, &set
	if set == nil {
		// It is read without the lane's lock, while the panel may grow.
		then := &roster.Panel{Slots: picked.Slots}
		v.wanted = append(v.wanted, func() (err error) {
			set, err = v.loadPanel(b, then, key)
			return err
		})
	}
	return set
}

func (v *view) loadPanel(b history.Block, picked *roster.Panel, key cacheKey) (*summary.Set, error) {
	v.held.summingPanel.Lock()
	defer v.held.summingPanel.Unlock()
	cache, charged := v.shard.opt.Windows.sets, 0
	if cached, kept := cache.Get(key); kept {
		return cached.set, nil
	}
	set, err := v.sumUp(b, picked, &charged)
	if err == nil {
		set, err = asStored(set)
	}
	if err != nil {
		return nil, err
	}
	set.KeepAs(b.Index)
	cache.Put(key, cachedSet{set: set}, set.Bytes())
	return set, v.charge(set, &charged)
}

// asStored returns a set in the form of a block's own, which takes less memory and is known never to change.
func asStored(set *summary.Set) (*summary.Set, error) {
	encoded, err := set.AppendBinary(nil)
	if err != nil {
		return nil, err
	}
	return summary.Decode(encoded)
}
