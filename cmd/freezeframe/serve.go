package main

import (
	"context"
	"io"
	"log/slog"
	"net"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"example.com/freezeframe/internal/lib/cpuspeed"
	"example.com/freezeframe/internal/lib/outlet"
	"example.com/freezeframe/internal/lib/runtimetune"
	"example.com/freezeframe/internal/server/audit"
	"example.com/freezeframe/internal/server/auth"
	"example.com/freezeframe/internal/server/gateway"
	"example.com/freezeframe/internal/server/httpapi"
)

// Only the fault harness's build replaces these.
var (
	wallClock = time.Now
	dialPeer  func(ctx context.Context, addr string) (net.Conn, error) // nil for plain TCP
)

func init() {
	if len(os.Args) > 1 && (os.Args[1] == "node" || os.Args[1] == "edge") {
		runtimetune.RelaxTimers()
	}
}

// serving is the flags that a node and an edge share.
type serving struct {
	gateway             gateway.Config
	logLevel, logFormat string
}

// tuningFlags are those that up passes on to every process.
func (s *serving) tuningFlags() *pflag.FlagSet {
	f, c := pflag.NewFlagSet("", pflag.ContinueOnError), &s.gateway
	// Lets web pages on other origins send reports. Off, as only the operator knows which pages are theirs.
	// Set it when the app and the gateway have different origins. No gain was measured, and the journal has no entry.
	f.Var((*items)(&c.Origins), "origins", "the `origins` of web pages that may send reports, such as https://app.example.com, or *")
	// Lets a provider's or a country's fault be named although the backend knows only addresses. Off, as it needs a database
	// that the operator has a licence for. Set it unless the backend sets those tags itself. See journal/cohorts.md.
	f.Var((*items)(&c.GeoIPFiles), "geoip", "MaxMind database `files` by which a registration's ip becomes the tags network and country")
	f.DurationVar(&c.TokenLife, "token-life", auth.DefaultTokenLife, "how long a session's token lasts")
	f.DurationVar(&c.TicketWait, "ticket-wait", httpapi.DefaultTicketWait, "how long a ticket may take before it is refused")
	f.IntVar(&c.Pace, "pace", 10, "the `seconds` of healthy reports that a client in a quiet room may send in one message")
	f.IntVar(&c.MaxConnections, "max-connections", 0, "the most report streams to hold (default: by the limit on open files)")
	f.StringVar(&s.logLevel, "log-level", "info", "debug, info, warn or error")
	f.StringVar(&s.logFormat, "log-format", "text", "text or json")
	return f
}

func (s *serving) addFlags(f *pflag.FlagSet) {
	c := &s.gateway
	f.StringVar(&c.Listen, "listen", "127.0.0.1:7400", "the `host:port` of the API, the console and the report stream")
	f.StringVar(&c.KeysFile, "keys", "", "the cluster's keys `file` (required)")
	// Encrypts the public port. Off, as there is no default certificate, and the default address is loopback.
	// Set it to listen on any other, unless a proxy ends TLS. Its cost alone was not measured, and the journal has no entry.
	f.StringVar(&c.CertFile, "tls-cert", "", "a PEM `file` with the certificate chain; a renewed one is used within a minute")
	f.StringVar(&c.KeyFile, "tls-key", "", "a PEM `file` with the certificate's key")
	// Saves ending TLS twice; that gain was not measured. Off, as keys and tokens would cross the network in the clear.
	// Turn it on only where a proxy ends TLS and the way from it is private. The journal has no entry.
	f.BoolVar(&c.BehindProxy, "behind-proxy", false, "a proxy ends TLS, so plain HTTP is allowed off loopback")
	f.StringVar(&c.AuditLog, "audit-log", "-", "the `file` that records who looked up whom, or - for standard output")
	// Lets a load balancer stop sending before the port closes; that gain was not measured. Off, as it slows every stop.
	// Behind a balancer, set it above the time that its check takes to fail. The journal has no entry.
	f.DurationVar(&c.ShutdownDelay, "shutdown-delay", 0, "how long /readyz fails before the port closes, for a load balancer to notice")
	// Gives each agent a sign-in of their own, in place of a shared key; no gain was measured. Off, as it needs a provider
	// and a list of who may enter. Set it, with the flags below, where agents have accounts. See journal/bugs/oidc-userinfo.md.
	f.StringVar(&c.OIDC.Issuer, "oidc-issuer", "", "the `URL` of the OpenID Connect provider that signs agents in")
	f.StringVar(&c.OIDC.ClientID, "oidc-client-id", "", "the console's client `id` at the provider")
	f.StringVar(&c.OIDCSecretFile, "oidc-client-secret-file", "", "a `file` with the client's secret")
	f.StringVar(&c.OIDC.PublicURL, "public-url", "", "the `URL` at which browsers reach the console; OpenID Connect needs it")
	f.Var((*items)(&c.OIDC.Scopes), "oidc-scopes", "`scopes` to ask for besides openid, email and profile")
	f.Var((*items)(&c.OIDC.Emails), "oidc-emails", "let in these verified `addresses`; Microsoft Entra verifies one only by the optional claim xms_edov")
	f.Var((*items)(&c.OIDC.Domains), "oidc-domains", "let in verified addresses at these `domains`")
	f.Var((*groupNames)(&c.OIDC.Groups), "oidc-groups", "let in the members of these `groups`; put double quotes around a name with a comma, unless it is an LDAP name")
	f.Var((*items)(&c.OIDC.Roles), "oidc-roles", "let in those who have one of these application `roles`")
	// Gives a newcomer tickets to click; no gain was measured. Off, as examples fit only the rooms they were written for.
	// Set it for a demo or for training. The journal has no entry.
	f.StringVar(&c.ExamplesFile, "examples", "", "a `file` with a JSON array of tickets that the console offers to try")
	f.AddFlagSet(s.tuningFlags())
}

func (s *serving) logHandler(out io.Writer) (slog.Handler, error) {
	var level slog.Level
	if level.UnmarshalText([]byte(s.logLevel)) != nil {
		return nil, usagef("--log-level must be debug, info, warn or error")
	}
	switch options := (&slog.HandlerOptions{Level: level}); s.logFormat {
	case "text":
		return slog.NewTextHandler(out, options), nil
	case "json":
		return slog.NewJSONHandler(out, options), nil
	}
	return nil, usagef("--log-format must be text or json")
}

// logPatience is how long a caller waits for its line of the process's log, so that a crash loses none while the reader keeps up.
const logPatience = 50 * time.Millisecond

func (s *serving) run(cmd *cobra.Command, join gateway.Join) error {
	// Whoever reads the logs may go away or stall, and the process must go on serving.
	signal.Ignore(syscall.SIGPIPE)
	log := outlet.New(audit.UnlessDeleted(os.Stderr))
	defer log.Drain(time.Second)
	handler, err := s.logHandler(log.Within(logPatience))
	if err != nil {
		return err
	}
	s.gateway.SpareLog, err = s.logHandler(log.Within(audit.Patience))
	if err != nil {
		return err
	}
	if err := s.gateway.Validate(); err != nil {
		return usageError{err}
	}
	slog.SetDefault(slog.New(handler))
	// Go sees neither a container's memory limit nor the machine's, and would let garbage fill either. GOMEMLIMIT overrides this.
	_, _ = memlimit.Set(memlimit.WithProvider(memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)))
	go runtimetune.KeepHugePages(cmd.Context())
	s.gateway.Version, s.gateway.Now, s.gateway.Speed = version(), wallClock, cpuspeed.Start(cmd.Context())
	return gateway.Run(cmd.Context(), s.gateway, join)
}
