package lane

// SummedWaiting returns how many waiting reports have been added to a set since their windows were last dropped.
func (l *Lane) SummedWaiting() int { return l.waitingWindows.Load().summedReports }

// HasWindows reports whether the stretch's windows have been begun.
func (s *Stretch) HasWindows() bool { return s.windows.set != nil }
