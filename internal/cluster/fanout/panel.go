package fanout

import (
	"cmp"

	"example.com/freezeframe/internal/lane/panel"
	"example.com/freezeframe/internal/query"
)

var (
	_ query.Panels = (*Router)(nil)
	_ query.Sizes  = (*Router)(nil)
)

// PanelFrom is ready unless some shard has only copies of release 4.0.0, which know no panel.
func (r *Router) PanelFrom() (audience int, ready bool) {
	return r.panelFrom(), !r.releases().anyLacksUpgraded()
}

// IsHuge goes by what this process has last heard of the room.
func (r *Router) IsHuge(room string) bool {
	info := r.guess(room)
	return huge(&info) && len(info.Panel) > 0
}

func (r *Router) panelFrom() int { return cmp.Or(r.SmallPanelFrom, panel.From) }
