package listener

import (
	"testing"
	"time"
)

func TestAGatewayTellsHowLongItsClientsWouldStay(t *testing.T) {
	config := Config{timeouts: never}
	config.timeouts.crowdedAck = 2 * time.Hour
	everyWay(t, config, defaults, func(r *rig) {
		expect := func(when string, want time.Duration) {
			r.Helper()
			if got := time.Duration(r.Trouble().Patience) * time.Millisecond; got != want {
				r.Errorf("%s, they would stay for %v, want %v", when, got, want)
			}
		}
		expect("with no stream", 0)
		r.join("1")
		expect("with one", time.Hour+clientsMargin)
		r.streams.Add(crowd)
		r.join("2")
		r.streams.Add(-crowd)
		expect("while one of a crowd is left", 2*time.Hour+clientsMargin)
	})
}
