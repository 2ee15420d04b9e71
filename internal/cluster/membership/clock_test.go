package membership_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/freezeframe/internal/cluster/membership"
)

// Some neighbours share a time server that is five minutes ahead. Most clocks are right.
func TestAMinorityOfWrongClocksIsDistrusted(t *testing.T) {
	t.Parallel()
	// In a run of five, the first one's four neighbours all agree with it.
	for size, wrong := range map[int][]string{9: {"n001", "n002", "n003"}, 11: {"n001", "n002", "n003", "n004", "n005"}} {
		t.Run(fmt.Sprint(len(wrong), " of ", size), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, size, 3, func(n *node, _ *membership.Config) {
				if slices.Contains(wrong, n.name) {
					n.skew.Store(int64(5 * time.Minute))
				}
			})
			c.eventually(func() error {
				for _, n := range c.nodes {
					if trusted := n.host.ClockTrusted(); trusted == slices.Contains(wrong, n.name) {
						return fmt.Errorf("%s is %v ahead, trusts its clock: %v, and leads %v", n.name, time.Duration(n.skew.Load()), trusted, n.host.Leading())
					}
				}
				if !c.route.ClockTrusted() {
					return errors.New("an edge with a right clock distrusts it")
				}
				return nil
			})
		})
	}
}
