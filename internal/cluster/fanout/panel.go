package fanout

import (
	"cmp"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/lane/panel"
	"example.com/freezeframe/internal/query"
)

var _ query.Panels = (*Router)(nil)

// PanelFrom is ready once every node runs this release. An earlier one would answer a question on the panel for everybody.
func (r *Router) PanelFrom() (audience int, ready bool) {
	m, _ := r.cluster.Map()
	return cmp.Or(r.SmallPanelFrom, panel.From), m != nil && m.ClusterVersion() >= placement.VersionOfRelease5
}
