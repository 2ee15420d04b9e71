package mix

import "example.com/freezeframe/internal/tools/sim/world"

// Failures returns the faults that hit a shared relay in all its rooms. Only the wide mix has any.
func (m *Mix) Failures() []*world.Fault {
	if m.platform == nil {
		return nil
	}
	return m.platform.failures
}
