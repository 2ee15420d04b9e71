package window

// These are for the tests that need package lane, which imports this one.
var PlainAnswer, SameAnswers, EqualAnswers = plainAnswer, sameAnswers, equalAnswers

// RasterFor returns what tells the raster of a probe's page from all others, or nil if there is none.
func RasterFor(cache *ScanCache, lane Lane, p *Probe) any {
	if x := (&cachingLane{inMemory: inMemory{roster: lane.Roster()}, cache: cache}).rasterFor(p); x != nil {
		return x
	}
	return nil
}
