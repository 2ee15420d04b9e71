package lane

import "math"

// SummedWaiting returns how many waiting reports have been added to a set since their windows were last dropped.
func (l *Lane) SummedWaiting() int { return l.waitingWindows.Load().summedReports }

// HasWindows reports whether the stretch's windows have been begun.
func (s *Stretch) HasWindows() bool { return s.windows.set != nil }

// ForgetShortcuts has the next Advance look at every session.
func (l *Lane) ForgetShortcuts() { l.furthest, l.holder = math.MaxInt64, math.MaxInt }
