package listener

import (
	"crypto/hmac"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/freezeframe/internal/lib/background"
	"example.com/freezeframe/internal/lib/cpubudget"
	"example.com/freezeframe/internal/lib/tlsrecord"
)

var errHandshakes = errors.New("too many TLS handshakes at once")

// awaitTurn holds handshakes to their share of the cores, so that a storm of new clients leaves some to those who are connected.
// A turn runs from reading the client's hello to the next read or write: it covers the key exchange and the signature, and no wait for a slow client.
func (s *socket) awaitTurn(handshakes *background.Turns, patience time.Duration) error {
	end := handshakes.Take(time.After(patience))
	if end == nil {
		return errHandshakes
	}
	s.turn.Store(&end)
	return nil
}

func (s *socket) endTurn() {
	if s.turn.Load() != nil {
		if end := s.turn.Swap(nil); end != nil {
			(*end)()
		}
	}
}

func (s *Server) tlsConfig() *tls.Config {
	own := s.config.TLS.Clone()
	own.NextProtos = []string{"http/1.1"}
	own.MinVersion = max(own.MinVersion, tls.VersionTLS12)
	shared := s.shareTickets(own.Clone())
	handshakes := background.NewTurns(cpubudget.Joins)
	own.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if err := hello.Conn.(*socket).awaitTurn(handshakes, s.config.timeouts.hello/2); err != nil {
			s.turnedAway.mark()
			refusedConnections.WithLabelValues("handshakes").Inc()
			return nil, err
		}
		// A TLS 1.2 ticket opens its whole session, so its key must not come from a lasting secret.
		if slices.Contains(hello.SupportedVersions, tls.VersionTLS13) {
			return hello.Conn.(*socket).tapped(shared), nil
		}
		return nil, nil
	}
	return own
}

// tapped returns the config for this one connection, whose records the loop can then take over.
func (s *socket) tapped(config *tls.Config) *tls.Config {
	tap := new(tlsrecord.Tap)
	s.tap.Store(tap)
	config = config.Clone()
	config.KeyLogWriter = tap.KeyLog()
	return config
}

// shareTickets keeps config's ticket keys the same as those of all other gateways.
// The clients of a gateway that dies resume at another, which is when it matters.
func (s *Server) shareTickets(config *tls.Config) *tls.Config {
	if len(s.config.TicketSecret) == 0 {
		return config
	}
	config.SetSessionTicketKeys(ticketKeys(s.config.TicketSecret, time.Now()))
	go func() {
		for tick := time.Tick(time.Hour); ; {
			select {
			case now := <-tick:
				config.SetSessionTicketKeys(ticketKeys(s.config.TicketSecret, now))
			case <-s.draining.Done():
				return
			}
		}
	}()
	return config
}

// ticketKeys returns today's key, which seals, then yesterday's, and tomorrow's for a gateway that turned first.
func ticketKeys(secret []byte, now time.Time) (keys [][32]byte) {
	today := now.Unix() / (24 * 60 * 60)
	for _, day := range []int64{today, today - 1, today + 1} {
		mac := hmac.New(sha256.New, secret)
		mac.Write(fmt.Append(nil, "freezeframe tls ticket key ", day))
		keys = append(keys, [32]byte(mac.Sum(nil)))
	}
	return keys
}
