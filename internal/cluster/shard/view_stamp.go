package shard

import "example.com/freezeframe/internal/lane/clock"

// WaitingSum makes the view a scan.Stamping.
func (v *view) WaitingSum(ends clock.Span) uint64 { return v.held.lane.WaitingSum(ends) }
