package auth

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"example.com/freezeframe/internal/cluster/shard/command"
)

const (
	cookieName     = "freezeframe_console"
	owedCookieName = "freezeframe_signed_out"
	// SignInLife covers an agent's shift.
	SignInLife = 12 * time.Hour
	// ProviderLife replaces it after OpenID Connect. Only a new sign-in shows that the provider has removed someone, and it takes one click.
	ProviderLife = time.Hour
	// CodeLife is how long a sign-in link may wait to be clicked.
	CodeLife = 15 * time.Minute
	maxCodes = 256
	// maxOwed is many times the sign-outs of all agents in one outage.
	maxOwed = 16 << 10
	// idBytes of base 32 tell one sign-in from all others.
	idBytes = 16
	// earlierMark stands in place of command.SignInMark in a sign-in from before release 4.0.0. Neither is in base 32.
	earlierMark = "0"
)

// Console keeps agents signed in by a signed cookie, which every process honours. The cluster remembers which ones have signed out.
type Console struct {
	// Cluster is the cluster's id. A restored one has another, and has forgotten the sign-outs since its backup, so it ends all sign-ins.
	Cluster uint64

	keys   *Keys
	secure bool
	codes  *lru.Cache[string, code]
	// owed has the sign-outs that the cluster has yet to record, with when their cookies have surely expired.
	owed *lru.Cache[string, time.Time]
	// policy stands for whom OpenID Connect lets in, and is zero without it. Its sign-ins carry this in place of a key.
	policy [8]byte
}

type code struct {
	who     Caller
	expires time.Time
}

// NewConsole returns the sign-in of a console. secure says that browsers reach it by HTTPS.
func NewConsole(keys *Keys, secure bool) *Console {
	codes, _ := lru.New[string, code](maxCodes) // fails only for a size of zero
	owed, _ := lru.New[string, time.Time](maxOwed)
	return &Console{keys: keys, secure: secure, codes: codes, owed: owed}
}

// setCookie removes the cookie if life is negative.
func (c *Console) setCookie(w http.ResponseWriter, r *http.Request, name, value string, life time.Duration, site http.SameSite) {
	// A proxy on this machine may end TLS unknown to the settings.
	secure := c.secure || strings.HasPrefix(r.Header.Get("Origin"), "https:") || r.Header.Get("X-Forwarded-Proto") == "https"
	http.SetCookie(w, &http.Cookie{
		Name: name, Value: value, Path: "/", MaxAge: int(life / time.Second),
		HttpOnly: true, Secure: secure, SameSite: site,
	})
}

func (c *Console) readCookie(r *http.Request, name string, kind purpose, now time.Time) ([]byte, bool) {
	cookie, err := r.Cookie(name)
	if err != nil {
		return nil, false
	}
	payload, _, err := c.keys.unseal(kind, cookie.Value, now)
	return payload, err == nil
}

// SignIn gives the browser an agent's rights, in the caller's name.
func (c *Console) SignIn(w http.ResponseWriter, r *http.Request, who Caller, now time.Time) {
	life := SignInLife
	if c.byProvider(who) {
		life = ProviderLife
	}
	id := c.idPrefix(command.SignInMark) + rand.Text()
	value := c.keys.seal(consoleCookie, slices.Concat(who.key[:], []byte(id[:idBytes]), []byte(who.Name)), now, now.Add(life))
	c.setCookie(w, r, cookieName, value, life, http.SameSiteStrictMode)
}

func (c *Console) idPrefix(mark string) string { return fmt.Sprintf("%s%05x", mark, c.Cluster&0xfffff) }

// foreign reports whether a sign-in is not known to be of this cluster, which may then have missed its end.
func (c *Console) foreign(s SignIn) bool {
	return !strings.HasPrefix(s.ID, c.idPrefix(command.SignInMark)) && !strings.HasPrefix(s.ID, c.idPrefix(earlierMark))
}

func (c *Console) byProvider(who Caller) bool { return c.policy != [8]byte{} && who.key == c.policy }

// SignOut makes the browser forget its sign-in.
func (c *Console) SignOut(w http.ResponseWriter, r *http.Request) {
	c.setCookie(w, r, cookieName, "", -time.Second, http.SameSiteStrictMode)
}

// SignIn is one browser's stay in the console.
type SignIn struct {
	Caller
	ID string
}

// Caller returns the agent whose cookie the request bears, who may have signed out since. A sign-in by key ends when that key is removed,
// and one by OpenID Connect when the provider or the lists of who is let in change.
func (c *Console) Caller(r *http.Request, now time.Time) (SignIn, bool) {
	signIn, authentic := c.Presented(r, now)
	return signIn, authentic && (c.byProvider(signIn.Caller) || c.keys.holds(signIn.Caller)) && !c.Owes(signIn)
}

// Presented returns the sign-in that the request bears, if this cluster made it. It may hold at another process though it
// does not here, as the processes take up new keys and lists one after another.
func (c *Console) Presented(r *http.Request, now time.Time) (SignIn, bool) {
	who := Caller{Role: Agent}
	payload, ok := c.readCookie(r, cookieName, consoleCookie, now)
	if !ok {
		return SignIn{}, false
	}
	payload = payload[copy(who.key[:], payload):]
	who.Name = string(payload[idBytes:])
	signIn := SignIn{who, string(payload[:idBytes])}
	return signIn, !c.foreign(signIn)
}

// Owe has this process refuse a sign-in from now on, until SettleOwed has had the cluster record its end.
func (c *Console) Owe(signIn SignIn, until time.Time) { c.owed.Add(signIn.ID, until) }

// LeaveOwed has the browser keep a sign-out that is owed, since this process may never reach the cluster again. That cookie opens nothing.
func (c *Console) LeaveOwed(w http.ResponseWriter, r *http.Request, signIn SignIn, now time.Time) {
	c.setCookie(w, r, owedCookieName, c.keys.seal(owedSignOut, []byte(signIn.ID), now, now.Add(SignInLife)), SignInLife, http.SameSiteStrictMode)
}

// LeftOwed returns the sign-out that the browser has kept, if any.
func (c *Console) LeftOwed(r *http.Request, now time.Time) (SignIn, bool) {
	id, ok := c.readCookie(r, owedCookieName, owedSignOut, now)
	return SignIn{ID: string(id)}, ok
}

// ForgetOwed undoes LeaveOwed.
func (c *Console) ForgetOwed(w http.ResponseWriter, r *http.Request) {
	c.setCookie(w, r, owedCookieName, "", -time.Second, http.SameSiteStrictMode)
}

// Owes reports whether that is still so.
func (c *Console) Owes(signIn SignIn) bool { return c.owed.Contains(signIn.ID) }

// SettleOwed gives record each sign-out that is owed, until one fails.
func (c *Console) SettleOwed(now time.Time, record func(id string, until time.Time) error) {
	for _, id := range c.owed.Keys() {
		until, _ := c.owed.Peek(id)
		if now.Before(until) && record(id, until) != nil {
			c.owed.Get(id) // so that one shard that is down holds up no other's
			return
		}
		c.owed.Remove(id)
	}
}

// NewCode returns a code that signs the caller in once, at this process.
// It stands in a link in place of a key, since links end up in histories.
func (c *Console) NewCode(who Caller, now time.Time) string {
	text := rand.Text()
	c.codes.Add(text, code{who, now.Add(CodeLife)})
	return text
}

// Redeem uses a code up, and returns whom it signs in.
func (c *Console) Redeem(text string, now time.Time) (Caller, bool) {
	found, ok := c.codes.Peek(text)
	return found.who, ok && c.codes.Remove(text) && now.Before(found.expires) && c.keys.holds(found.who)
}
