package httpapi

import (
	_ "embed"
	"net/http"
	"net/http/pprof"
	"strings"
	"time"

	"github.com/rs/cors"

	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/server/auth"
)

type endpoint struct {
	method, path string
	// name is the route in metrics and in the audit log.
	name    string
	who     audience
	handle  handler
	audited bool
	// crossSite opens the route to pages of the configured origins.
	crossSite bool
	// visited marks a page that a browser is sent to. It goes back to the console with a refusal, as it cannot use JSON.
	visited bool
}

func (s *Server) endpoints() []endpoint {
	const get, post, remove, room = http.MethodGet, http.MethodPost, http.MethodDelete, "/v1/rooms/{room}"
	return []endpoint{
		{method: get, path: "/readyz", name: "ready", who: anyone, handle: s.ready},
		{method: http.MethodOptions, path: "/readyz", name: "ready_options", who: anyone, handle: s.ready}, // HAProxy's default check
		{method: get, path: "/livez", name: "live", who: anyone, handle: live},
		{method: get, path: "/openapi.yaml", name: "openapi", who: anyone, handle: describe},
		{method: get, path: "/v1/time", name: "time", who: anyone, handle: s.serverTime, crossSite: true},
		{method: post, path: "/v1/reports", name: "reports", who: anyone, handle: s.saveReports, crossSite: true},
		{method: post, path: room + "/sessions", name: "register", who: backends, handle: s.register},

		{method: get, path: "/v1/verdict", name: "ask", who: agents, handle: s.ask, audited: true},
		{method: post, path: "/v1/verdict", name: "ask_in_body", who: agents, handle: s.askInBody, audited: true},
		{method: get, path: room + "/verdict", name: "verdict", who: agents, handle: s.verdict, audited: true},
		{method: get, path: room + "/witnesses.csv", name: "witnesses", who: agents, handle: s.witnesses, audited: true},
		{method: post, path: room + "/issued", name: "issue", who: agents, handle: s.issue, audited: true},
		{method: get, path: room + "/issued/{id}", name: "issued", who: agents, handle: s.issued, audited: true},
		{method: post, path: room + "/shared", name: "share", who: agents, handle: s.share, audited: true},
		{method: get, path: "/v1/shared", name: "shared", who: anyone, handle: s.shared},
		{method: get, path: room + "/extent", name: "extent", who: agents, handle: s.extent},
		{method: get, path: room + "/timeline", name: "timeline", who: agents, handle: s.timeline, audited: true},
		{method: get, path: room + "/summary", name: "summary", who: agents, handle: s.summary, audited: true},
		{method: get, path: room + "/moment", name: "moment", who: agents, handle: s.moment, audited: true},
		{method: get, path: room + "/episodes", name: "episodes", who: agents, handle: s.episodes, audited: true},
		{method: get, path: room + "/person", name: "person", who: agents, handle: s.person, audited: true},
		{method: get, path: room + "/names", name: "names", who: agents, handle: s.names, audited: true},
		{method: get, path: room + "/recording", name: "recording", who: agents, handle: s.recording, audited: true},
		{method: get, path: "/v1/incidents", name: "incidents", who: agents, handle: s.incidents, audited: true},
		{method: get, path: "/v1/incidents/{id}", name: "incident", who: agents, handle: s.incident, audited: true},
		{method: get, path: "/v1/incidents/{id}/affected.csv", name: "affected", who: agents, handle: s.affected, audited: true},
		{method: get, path: "/v1/relays", name: "relays", who: agents, handle: s.relays},
		{method: get, path: "/v1/relays/{relay}/timeline", name: "relay_timeline", who: agents, handle: s.relayTimeline, audited: true},

		{method: get, path: "/v1/people/{participant}/sessions", name: "sessions", who: agents, handle: s.sessionsOfPerson, audited: true},

		{method: get, path: "/auth/session", name: "whoami", who: anyone, handle: s.whoAmI},
		{method: post, path: "/auth/session", name: "sign_in", who: anyone, handle: s.signIn, audited: true},
		{method: remove, path: "/auth/session", name: "sign_out", who: anyone, handle: s.signOut, audited: true},
		{method: get, path: "/auth/login", name: "oidc_begin", who: anyone, handle: s.beginOIDC, visited: true},
		{method: get, path: auth.CallbackPath, name: "oidc_sign_in", who: anyone, handle: s.finishOIDC, audited: true, visited: true},
		{method: post, path: "/v1/sign-in-codes", name: "sign_in_code", who: agentKeys, handle: s.newSignInCode, audited: true},

		{method: get, path: "/metrics", name: "metrics", who: monitors, handle: plain(metricsHandler())},
		{method: get, path: "/v1/status", name: "status", who: monitors, handle: s.status},
		{method: post, path: "/v1/init", name: "init", who: operators, handle: refuseInit, audited: true},
		{method: get, path: "/v1/backup", name: "backup", who: operators, handle: s.backup, audited: true},
		{method: remove, path: room, name: "erase_room", who: operators, handle: s.eraseRoom, audited: true},
		{method: remove, path: room + "/participants/{participant}/name", name: "erase_name", who: operators, handle: s.eraseName, audited: true},
		{method: remove, path: "/v1/people/{participant}/name", name: "erase_person", who: operators, handle: s.erasePerson, audited: true},
		{method: post, path: "/v1/erasures/repeat", name: "repeat_erasures", who: operators, handle: s.repeatErasures, audited: true},
		{method: post, path: "/v1/settings", name: "change_settings", who: operators, handle: s.changeSettings, audited: true},
		{method: post, path: "/v1/nodes/{node}/{action}", name: "change_node", who: operators, handle: s.changeNode, audited: true},
		{method: get, path: "/debug/pprof/{profile}", name: "profile", who: operators, handle: profile, audited: true},
	}
}

func (s *Server) newMux() *http.ServeMux {
	mux, methods := http.NewServeMux(), map[string][]string{}
	for _, rt := range s.endpoints() {
		h := s.serve(rt)
		if rt.crossSite && len(s.Origins) > 0 {
			h = cors.New(cors.Options{
				AllowedOrigins: s.Origins, AllowedMethods: []string{rt.method},
				AllowedHeaders: []string{"Authorization", "Content-Type", "Content-Encoding"},
				ExposedHeaders: []string{"Retry-After"}, MaxAge: preflightLifeSeconds,
			}).Handler(h)
			mux.Handle(http.MethodOptions+" "+rt.path, onlyPreflight(h, s.wrongMethod(rt.method)))
		}
		mux.Handle(rt.method+" "+rt.path, h)
		methods[rt.path] = append(methods[rt.path], rt.method)
	}
	// The mux's own 404 and 405 are plain text, and callers expect every error in one shape.
	for path, allowed := range methods {
		mux.Handle(path, s.wrongMethod(allowed...))
	}
	unknown := s.serve(endpoint{name: "unknown", handle: func(http.ResponseWriter, *call) error {
		return apierr.New(apierr.NotFound, "there is no such route; /openapi.yaml lists them")
	}})
	for _, prefix := range []string{"/v1", "/v1/", "/auth/", "/debug/"} {
		mux.Handle(prefix, unknown)
	}
	mux.Handle("/", s.page(unknown))
	return mux
}

func onlyPreflight(preflight, other http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Access-Control-Request-Method") == "" {
			other.ServeHTTP(w, r)
			return
		}
		preflight.ServeHTTP(w, r)
	})
}

func (s *Server) wrongMethod(allowed ...string) http.Handler {
	list := strings.Join(allowed, ", ")
	return s.serve(endpoint{name: "unknown", handle: func(w http.ResponseWriter, _ *call) error {
		w.Header().Set("Allow", list)
		return apierr.New(methodNotAllowed, "this route takes %s", list)
	}})
}

// pagePolicy lets the console load and call nothing but its own origin, and run no inline script.
const pagePolicy = "default-src 'self'; img-src 'self' data:; object-src 'none'; base-uri 'none'; form-action 'self'; frame-ancestors 'none'"

func (s *Server) page(unknown http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodGet && r.Method != http.MethodHead {
			unknown.ServeHTTP(w, r)
			return
		}
		w.Header().Set("Content-Security-Policy", pagePolicy)
		w.Header().Set("Referrer-Policy", "no-referrer")
		s.Page.ServeHTTP(w, r)
	})
}

//go:embed openapi.yaml
var openAPI []byte

func describe(w http.ResponseWriter, _ *call) error {
	w.Header().Set("Content-Type", "application/yaml")
	_, _ = w.Write(openAPI)
	return nil
}

func plain(h http.Handler) handler {
	return func(w http.ResponseWriter, c *call) error {
		h.ServeHTTP(w, c.Request)
		return nil
	}
}

func profile(w http.ResponseWriter, c *call) error {
	// A profile takes as long as the operator asks.
	_ = http.NewResponseController(w).SetWriteDeadline(time.Time{})
	switch name := c.PathValue("profile"); name {
	case "profile":
		pprof.Profile(w, c.Request)
	case "trace":
		pprof.Trace(w, c.Request)
	default:
		pprof.Handler(name).ServeHTTP(w, c.Request)
	}
	return nil
}
