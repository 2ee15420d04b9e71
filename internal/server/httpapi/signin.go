package httpapi

import (
	"context"
	"net/http"
	"time"

	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/sleep"
	"example.com/freezeframe/internal/server/auth"
)

const (
	// signOutWait is short, as an agent who leaves a shared machine does not wait for a cluster that is down.
	signOutWait = 2 * time.Second
	// settleEvery is how often the sign-outs that it has not recorded are sent again.
	settleEvery = time.Second
)

// signInState is what the console needs to show its first screen.
type signInState struct {
	SignedIn bool     `json:"signed_in"`
	Name     string   `json:"name,omitzero"`
	OIDC     bool     `json:"oidc"`
	Examples []string `json:"examples,omitempty"`
	// RevocationOwed says that a sign-out has ended this browser's sign-in, but that a copy of its cookie may still work.
	RevocationOwed bool `json:"revocation_owed,omitzero"`
}

func (s *Server) writeSignInState(w http.ResponseWriter, who auth.Caller) error {
	state := signInState{SignedIn: who.Name != "", Name: who.Name, OIDC: s.OIDC != nil}
	if state.SignedIn {
		state.Examples = s.Examples
	}
	return writeJSON(w, state)
}

// signedIn returns the agent whose cookie the call bears, or the zero Caller if it has none that holds.
func (s *Server) signedIn(c *call) (auth.Caller, error) {
	signIn, ok := s.SignIn.Caller(c.Request, s.Now())
	if !ok {
		return auth.Caller{}, nil
	}
	ctx, cancel := context.WithTimeout(c.Context(), s.TicketWait)
	defer cancel()
	if ended, err := s.Rooms.SignedOut(ctx, signIn.ID); ended || err != nil {
		return auth.Caller{}, err
	}
	return signIn.Caller, nil
}

func (s *Server) whoAmI(w http.ResponseWriter, c *call) error {
	s.revokeLeftOwed(w, c)
	who, err := s.signedIn(c)
	if err != nil {
		return err
	}
	return s.writeSignInState(w, who)
}

// signIn trades an agent key or a one-time code for the cookie, so that the page never has to keep a secret.
func (s *Server) signIn(w http.ResponseWriter, c *call) error {
	if err := sameOrigin(c.Request); err != nil {
		return err
	}
	var form struct {
		Key  string `json:"key"`
		Code string `json:"code"`
	}
	release, err := s.bodies.decode(c.Request, maxFormBytes, &form)
	release()
	if err != nil {
		return err
	}
	c.who, err = s.identifyAgent(form.Key, form.Code)
	if err != nil {
		return err
	}
	s.SignIn.SignIn(w, c.Request, c.who, s.Now())
	return s.writeSignInState(w, c.who)
}

func (s *Server) identifyAgent(key, code string) (auth.Caller, error) {
	if code != "" {
		if who, ok := s.SignIn.Redeem(code, s.Now()); ok {
			return who, nil
		}
		return auth.Caller{}, apierr.New(apierr.Unauthorized, "this sign-in link was used already, or has expired")
	}
	switch who, ok := s.Keys.Identify(key); {
	case !ok:
		return who, apierr.New(apierr.Unauthorized, "this is not a key of this cluster")
	case who.Role != auth.Agent:
		return who, apierr.New(apierr.Forbidden, "the console needs an agent key")
	default:
		return who, nil
	}
}

func (s *Server) signOut(w http.ResponseWriter, c *call) error {
	if err := sameOrigin(c.Request); err != nil {
		return err
	}
	s.SignIn.SignOut(w, c.Request)
	state := signInState{OIDC: s.OIDC != nil}
	if signIn, ok := s.SignIn.Presented(c.Request, s.Now()); ok {
		c.who = signIn.Caller
		state.RevocationOwed = s.revoke(c.Context(), signIn) != nil
		if state.RevocationOwed {
			s.SignIn.LeaveOwed(w, c.Request, signIn, s.Now())
			c.subject.Detail = "revocation owed"
		}
	}
	return writeJSON(w, state)
}

// revoke has the cluster record a sign-out. If that fails, this process owes it.
func (s *Server) revoke(ctx context.Context, signIn auth.SignIn) error {
	until := s.Now().Add(auth.SignInLife + time.Hour)
	err := s.recordSignOut(ctx, signIn.ID, until)
	if err != nil {
		s.SignIn.Owe(signIn, until)
	}
	return err
}

// revokeLeftOwed finishes a sign-out that the browser made in an outage.
func (s *Server) revokeLeftOwed(w http.ResponseWriter, c *call) {
	signIn, owed := s.SignIn.LeftOwed(c.Request, s.Now())
	if !owed {
		return
	}
	err := s.revoke(c.Context(), signIn)
	if err == nil {
		s.SignIn.ForgetOwed(w, c.Request)
	}
}

func (s *Server) recordSignOut(ctx context.Context, id string, until time.Time) error {
	ctx, cancel := context.WithTimeout(ctx, signOutWait)
	defer cancel()
	return s.Rooms.SignOut(ctx, id, until)
}

// SettleSignOuts has the cluster record the sign-outs that it could not when they were made, until ctx ends.
func (s *Server) SettleSignOuts(ctx context.Context) {
	for sleep.For(ctx, settleEvery) {
		s.SignIn.SettleOwed(s.Now(), func(id string, until time.Time) error { return s.recordSignOut(ctx, id, until) })
	}
}

func (s *Server) newSignInCode(w http.ResponseWriter, c *call) error {
	now := s.Now()
	return writeJSON(w, struct {
		Code    string `json:"code"`
		Expires int64  `json:"expires"`
	}{s.SignIn.NewCode(c.who, now), now.Add(auth.CodeLife).UnixMilli()})
}

var errNoOIDC = apierr.New(apierr.NotFound, "this cluster has no sign-in provider; use an agent key")

func (s *Server) beginOIDC(w http.ResponseWriter, c *call) error {
	if s.OIDC == nil {
		return errNoOIDC
	}
	page, err := s.OIDC.Begin(w, c.Request, c.param("next"), s.Now())
	if err != nil {
		return err
	}
	return redirect(w, page)
}

func (s *Server) finishOIDC(w http.ResponseWriter, c *call) (err error) {
	if s.OIDC == nil {
		return errNoOIDC
	}
	var next string
	c.who, next, err = s.OIDC.Finish(w, c.Request, s.Now())
	if err != nil {
		return err
	}
	s.SignIn.SignIn(w, c.Request, c.who, s.Now())
	return redirect(w, next)
}

// redirect sends the target as it is. http.Redirect would clean the slashes out of a fragment.
func redirect(w http.ResponseWriter, to string) error {
	w.Header().Set("Location", to)
	w.WriteHeader(http.StatusSeeOther)
	return nil
}
