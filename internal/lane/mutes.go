package lane

import (
	"example.com/freezeframe/internal/diagnosis/relaysign"
	"example.com/freezeframe/report"
)

// mostIndexedMutes is some megabytes.
const mostIndexedMutes = 128 << 10

// mutes has the muted tracks of the layouts that send too many to go through for each track of each viewer's report.
type mutes struct {
	byLayout map[*report.Layout]map[string]bool
	tracks   int
}

// saysOff is relaysign.SaysOff.
func (m *mutes) saysOff(layout *report.Layout, track string) bool {
	sent := layout.Shape.Sent
	if len(sent) <= keptTracks {
		return relaysign.SaysOff(layout, track)
	}
	muted := m.byLayout[layout]
	if muted == nil {
		if m.byLayout == nil || m.tracks > mostIndexedMutes {
			*m = mutes{byLayout: map[*report.Layout]map[string]bool{}}
		}
		muted = map[string]bool{}
		for i := range sent {
			if sent[i].Muted.On() {
				muted[sent[i].Track] = true
			}
		}
		m.byLayout[layout], m.tracks = muted, m.tracks+len(sent)
	}
	return muted[track]
}
