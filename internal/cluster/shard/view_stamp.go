package shard

import "example.com/freezeframe/internal/lane/clock"

// Identity makes the view a scan.Stamping. A shard never gives a lane's id to another.
func (v *view) Identity() (shard uint32, lane uint64) { return v.shard.id, v.held.id }

func (v *view) WaitingSum(ends clock.Span) uint64 { return v.held.lane.WaitingSum(ends) }
