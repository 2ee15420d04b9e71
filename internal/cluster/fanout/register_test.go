package fanout

import (
	"errors"
	"testing"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/report"
)

// A shard learns of the cluster's new version a moment after the gateways do, and requests share a command.
func TestOnlyASessionWhoseRemarkItsHomeDroppedIsRefused(t *testing.T) {
	removed := report.Session{Remark: report.Remark{LeftReason: "removed"}}
	assign := &command.Assign{Sessions: []report.Session{{}, removed, removed}}
	assigned := &command.Result{RemarksDropped: true, Places: []command.Place{{}, {}, {Number: 1}}}
	refused := map[int]bool{}
	(&Registrar{router: new(Router)}).place(t.Context(), assign, assigned, func(i int, _ command.Address, err error) { refused[i] = errors.Is(err, errRemarkTooEarly) })
	if len(refused) != 3 || refused[0] || !refused[1] || !refused[2] {
		t.Errorf("the refusals are %v", refused)
	}
}
