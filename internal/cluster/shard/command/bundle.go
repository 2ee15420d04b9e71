package command

import (
	"iter"

	"example.com/freezeframe/internal/lib/varint"
)

// KindBundle is the Deliveries or Heartbeats of several gateways, each after its length. Its result is theirs, in the same form.
const KindBundle Kind = 13

// IsGateways reports whether a command is one in which a gateway speaks for itself, and so may be bundled.
func IsGateways(entry []byte) bool {
	return len(entry) >= 2 && (Kind(entry[1]) == KindDelivery || Kind(entry[1]) == KindHeartbeat)
}

// NewBundle returns an empty Bundle.
func NewBundle() []byte { return []byte{Version, byte(KindBundle)} }

// AppendBundled adds a command to a Bundle, or a result to a Bundle's.
func AppendBundled(bundle, item []byte) []byte { return varint.AppendBytes(bundle, item) }

// Bundled returns the commands in a Bundle's body, or the results in its result. It ends before one that is cut short.
func Bundled(body []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for in := varint.NewReader(body); in.More(); {
			item := in.Bytes()
			if in.Err() != nil || !yield(item) {
				return
			}
		}
	}
}

func anyBundled(bundle []byte, fits func(entry []byte) bool) bool {
	for entry := range Bundled(bundle[2:]) {
		if IsGateways(entry) && fits(entry) {
			return true
		}
	}
	return false
}
