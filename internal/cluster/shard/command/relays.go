package command

// The kinds of StartRelays and Review.
const (
	KindStartRelays Kind = 16
	KindReview      Kind = 17
)

// StartRelays starts the watermarks of some relays on a shard, if they have not started.
type StartRelays struct {
	Relays []string
}

// Review is what the cluster's monitor tells a shard every few seconds.
type Review struct {
	// Lease is the time up to which the relays' watermarks may go. It never falls.
	Lease int64 `cbor:",omitempty"`
	// Start is as in StartRelays.
	Start []string `cbor:",omitempty"`
}
