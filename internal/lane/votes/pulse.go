package votes

import "example.com/freezeframe/internal/diagnosis/relayvote"

// Pulse returns a rough count, for each of the seconds, of the lanes that use each relay. Late votes count as any other.
func (s *LaneSums) Pulse() map[string][]relayvote.Result {
	for i := range s.order {
		s.order[i].late = false
	}
	pulse, length := make(map[string][]relayvote.Result, len(s.terms)), s.seconds.Len()
	spare := make([]relayvote.Result, len(s.terms)*length)
	for key, sum := range s.All() {
		results, known := pulse[key.Relay()]
		if !known {
			results, spare = spare[:length:length], spare[length:]
			pulse[key.Relay()] = results
		}
		relayvote.CountRoughly(results[sum.First-s.seconds.First:], sum.Counts)
	}
	return pulse
}
