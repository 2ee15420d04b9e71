package gateway

import (
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/url"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/go-json-experiment/json"

	"example.com/freezeframe/internal/lib/cpuspeed"
	"example.com/freezeframe/internal/server/auth"
	"example.com/freezeframe/internal/server/httpapi"
)

// Config is the public side of a node or an edge.
type Config struct {
	// Listen is the host:port of the HTTP API, the console and the report stream.
	Listen   string
	KeysFile string
	Edge     bool
	// Founder takes an init while the process has no cluster. It is nil in an edge.
	Founder httpapi.Founder
	// AuditLog is a file, or "-" for standard output.
	AuditLog string
	// SpareLog is the audit log's Spare.
	SpareLog slog.Handler

	CertFile, KeyFile string
	// BehindProxy says that a proxy ends TLS, which allows plain HTTP off loopback.
	BehindProxy bool
	Origins     []string

	OIDC           auth.OIDCConfig // unused without an Issuer
	OIDCSecretFile string
	// ExamplesFile, if set, is a JSON array of tickets for the console to offer.
	ExamplesFile string
	// GeoIPFiles are MaxMind databases, by which the addresses in registrations become tags.
	GeoIPFiles []string

	TokenLife, TicketWait time.Duration
	// ShutdownDelay is how long /readyz fails before the port closes, so that a load balancer can notice.
	ShutdownDelay        time.Duration
	Pace, MaxConnections int

	Version string
	// Speed, if set, measures the process.
	Speed *cpuspeed.Meter
	Now   func() time.Time
}

// maxPace keeps a healthy room's reports well inside the time that a verdict reads after its span.
const maxPace = 10

// Validate says what is wrong or unsafe in the settings, if anything.
func (c *Config) Validate() error {
	host, _, err := net.SplitHostPort(c.Listen)
	switch {
	case err != nil:
		return fmt.Errorf("--listen must be host:port: %w", err)
	case c.KeysFile == "":
		return errors.New(`--keys is required, since there are no default secrets; "freezeframe keys init" makes the file`)
	case (c.CertFile == "") != (c.KeyFile == ""):
		return errors.New("--tls-cert and --tls-key go together")
	case c.CertFile == "" && !c.BehindProxy && !auth.Loopback(host):
		return fmt.Errorf("%s is not loopback, so keys would cross the network in the clear; give --tls-cert and --tls-key, or --behind-proxy if a proxy ends TLS", c.Listen)
	}
	return c.ValidateTuning()
}

// ValidateTuning checks the settings that do not depend on where the process runs.
func (c *Config) ValidateTuning() error {
	switch {
	case c.TokenLife < time.Minute || c.TokenLife > 366*24*time.Hour:
		return errors.New("--token-life must be from a minute to a year")
	case c.TicketWait <= 0 || c.ShutdownDelay < 0 || c.MaxConnections < 0:
		return errors.New("--ticket-wait must be positive, and --shutdown-delay and --max-connections not negative")
	case c.Pace < 1 || c.Pace > maxPace:
		return fmt.Errorf("--pace must be from 1 to %d", maxPace)
	}
	for _, origin := range c.Origins {
		if u, err := url.Parse(origin); origin != "*" && (err != nil || u.Host == "" || origin != u.Scheme+"://"+u.Host || strings.Contains(origin, "*")) {
			return fmt.Errorf("--origins: %q must be * or a scheme and host, as in https://app.example.com", origin)
		}
	}
	return nil
}

// asBrowsersSend leaves the default port out of origins, which would otherwise match no page.
func asBrowsersSend(origins []string) (plain []string) {
	for _, origin := range origins {
		scheme, _, _ := strings.Cut(origin, ":")
		plain = append(plain, strings.TrimSuffix(origin, map[string]string{"http": ":80", "https": ":443"}[scheme]))
	}
	return plain
}

// checkKeys keeps the operator's secrets off an edge that others can reach, and an edge's file off a node.
func (c *Config) checkKeys(file *auth.File) error {
	host, _, _ := net.SplitHostPort(c.Listen)
	switch exposed := !auth.Loopback(host) || c.BehindProxy; {
	case !c.Edge && file.ForEdges():
		return fmt.Errorf("%s is for edges; a node needs the file that it was made from", c.KeysFile)
	case c.Edge && exposed && !file.ForEdges():
		return fmt.Errorf(`%s holds the operator's key, which an edge must not have; give it %s, which "freezeframe keys edge" writes`, c.KeysFile, auth.EdgePath(c.KeysFile))
	}
	return nil
}

// https reports whether the settings show that browsers come by HTTPS.
func (c *Config) https() bool {
	return c.CertFile != "" || c.BehindProxy || strings.HasPrefix(strings.ToLower(c.OIDC.PublicURL), "https:")
}

func (c *Config) oidc(console *auth.Console) (*auth.OIDC, error) {
	if c.OIDC.Issuer == "" {
		return nil, nil
	}
	config := c.OIDC
	if c.OIDCSecretFile != "" {
		secret, err := os.ReadFile(c.OIDCSecretFile)
		if err != nil {
			return nil, err
		}
		config.ClientSecret = strings.TrimSpace(string(secret))
	}
	return auth.NewOIDC(config, console)
}

func (c *Config) examples() (tickets []string, err error) {
	if c.ExamplesFile == "" {
		return nil, nil
	}
	text, err := os.ReadFile(c.ExamplesFile)
	if err == nil && json.Unmarshal(text, &tickets) != nil {
		err = fmt.Errorf("%s must be a JSON array of strings", c.ExamplesFile)
	}
	return tickets, err
}

// certificateEvery is how soon a renewed certificate is used.
const certificateEvery = time.Minute

// tls returns nil for plain HTTP.
func (c *Config) tls() (*tls.Config, error) {
	if c.CertFile == "" {
		return nil, nil
	}
	first, err := tls.LoadX509KeyPair(c.CertFile, c.KeyFile)
	if err != nil {
		return nil, fmt.Errorf("TLS certificate: %w", err)
	}
	var mu sync.Mutex
	current, loaded := &first, time.Now()
	return &tls.Config{MinVersion: tls.VersionTLS12, GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		mu.Lock()
		defer mu.Unlock()
		if time.Since(loaded) > certificateEvery {
			loaded = time.Now()
			if next, err := tls.LoadX509KeyPair(c.CertFile, c.KeyFile); err == nil {
				current = &next
			} else {
				slog.Error("cannot reload the TLS certificate; the last good one stays in use", "error", err)
			}
		}
		return current, nil
	}}, nil
}
