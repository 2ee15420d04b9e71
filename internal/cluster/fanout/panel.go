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

// PanelFrom makes the router a query.Panels.
func (r *Router) PanelFrom() int { return cmp.Or(r.SmallPanelFrom, panel.From) }

// IsHuge goes by what this process has last heard of the room.
func (r *Router) IsHuge(room string) bool {
	info := r.guess(room)
	return huge(&info) && len(info.Panel) > 0
}
