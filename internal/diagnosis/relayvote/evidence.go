package relayvote

// Want names the tallies of one relay in some seconds.
type Want struct {
	_       struct{} `cbor:",toarray"`
	Relay   string
	Seconds Seconds
}

// Evidence is what some of the data holds for a Want.
type Evidence struct {
	// Tallies lie within the seconds, in no order.
	Tallies []Tally
	// Watermark is the relay's: the least over all that was read.
	Watermark int64
}
