package auth

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/bubble"
)

var (
	noon    = time.Date(2027, 1, 4, 12, 0, 0, 0, time.UTC)
	address = command.Address{Shard: 7, Lane: 1 << 40, Slot: 3999, Check: 0xdeadbeef}
)

func TestTokenNamesItsSessionUntilItExpires(t *testing.T) {
	keys := NewKeys(NewFile(noon))
	token := keys.Token(address, "u-1", noon.Add(10*time.Minute))
	if again := keys.Token(address, "u-1", noon.Add(59*time.Minute)); again != token {
		t.Error("a registration repeated within the hour got another token")
	}
	at, expires, err := keys.Session(token, noon.Add(25*time.Hour-time.Second))
	if at != address || !expires.Equal(noon.Add(25*time.Hour)) || err != nil {
		t.Errorf("got %+v, %v, %v", at, expires, err)
	}
	if _, _, err := keys.Session(token, expires); !apierr.Is(err, apierr.Unauthorized) || !strings.Contains(err.Error(), "expired") {
		t.Errorf("at its expiry: %v", err)
	}
	if _, _, err := keys.Session(keys.Token(address, "u-1", noon.Add(time.Hour)), expires); err != nil {
		t.Errorf("a later registration did not renew the token: %v", err)
	}
}

func TestAnExpiredTokenIsSecondedForAnHourByOneOfTheSameParticipant(t *testing.T) {
	keys := NewKeys(NewFile(noon))
	stored, expiry, next := keys.Token(address, "u-1", noon), noon.Add(25*time.Hour), command.Address{Slot: 1}
	present := keys.Token(next, "u-1", expiry)
	at, expires, err := keys.Session(stored+"."+present, expiry.Add(time.Minute))
	if at != address || !expires.Equal(expiry.Add(time.Hour)) || err != nil {
		t.Errorf("got %+v, %v, %v", at, expires, err)
	}
	stranger := NewKeys(NewFile(noon))
	for name, c := range map[string]struct {
		token string
		after time.Duration
	}{
		"an hour later":           {stored + "." + present, time.Hour},
		"by somebody else":        {stored + "." + keys.Token(next, "u-2", expiry), 0},
		"by itself":               {stored + "." + stored, 0},
		"by nothing":              {stored + ".", 0},
		"by one that is seconded": {stored + "." + stored + "." + present, 0},
		"by a forged one":         {stored + "." + stranger.Token(next, "u-1", expiry), 0},
		"though it is forged":     {stranger.Token(address, "u-1", noon) + "." + present, 0},
	} {
		if _, _, err := keys.Session(c.token, expiry.Add(c.after)); !apierr.Is(err, apierr.Unauthorized) {
			t.Errorf("seconded %s, it gives %v", name, err)
		}
	}
}

// The example in docs/formats/token.md.
func TestTokenFormatIsStable(t *testing.T) {
	keys := NewKeys(&File{Keys: []Key{{Role: Signing, Secret: "an example, and not a real secret"}}})
	keys.Origin = 5
	at := command.Address{Shard: 1, Lane: 2, Slot: 3, Check: 4}
	const want = "AQHJjGwAAAABAAAAAAAAAAIAAAADAAAABAAAAAAAAAAFokp_VfJ43UkEaCmCtJ6F0p7cxdZJ4NOo"
	if got := keys.Token(at, "u-1", noon); got != want {
		t.Errorf("got %s, want %s", got, want)
	}
	const withoutPerson = "AQHJjGwAAAABAAAAAAAAAAIAAAADAAAABAAAAAAAAAAFpV5MPM0mLyGidLcT34XtnQ"
	if got, _, err := keys.Session(withoutPerson, noon); got != at || err != nil {
		t.Errorf("a token that names no participant gives %+v, %v", got, err)
	}
	if _, _, err := keys.Session(withoutPerson+"."+withoutPerson, noon); !apierr.Is(err, apierr.Unauthorized) {
		t.Errorf("two such tokens pass for one participant's: %v", err)
	}
	const ofRelease3 = "AQHJjGwAAAABAAAAAAAAAAIAAAADAAAABK2b5wj5Jas9K0SARKOHyS0"
	if got, _, err := keys.Session(ofRelease3, noon); got != at || err != nil {
		t.Errorf("a token that names no cluster gives %+v, %v", got, err)
	}
	keys.Trial = true
	if _, _, err := keys.Session(ofRelease3, noon); !apierr.Is(err, apierr.Unavailable) {
		t.Errorf("in a trial, that token gives %v", err)
	}
}

func TestATokenOfAnotherClusterIsNotRefusedForGood(t *testing.T) {
	file := NewFile(noon)
	one, other := NewKeys(file), NewKeys(file)
	one.Origin, other.Origin = 1, 2
	if _, _, err := other.Session(one.Token(address, "u-1", noon), noon); !apierr.Is(err, apierr.Unavailable) {
		t.Errorf("got %v", err)
	}
}

func TestNoOtherTextIsAToken(t *testing.T) {
	file := NewFile(noon)
	keys := NewKeys(file)
	token := keys.Token(address, "u-1", noon)
	others := []string{
		"", token[:len(token)-1], token + "A", file.Secret(Signing), file.Secret(Backend),
		NewKeys(NewFile(noon)).Token(address, "u-1", noon),
		keys.seal(consoleCookie, make([]byte, addressBytes), noon, noon.Add(time.Hour)),
	}
	for i := range token {
		changed := "A"
		if token[i] == 'A' {
			changed = "B"
		}
		others = append(others, token[:i]+changed+token[i+1:])
	}
	for _, other := range others {
		if _, _, err := keys.Session(other, noon); !apierr.Is(err, apierr.Unauthorized) {
			t.Errorf("%q: got %v", other, err)
		}
	}
}

func FuzzSession(f *testing.F) {
	keys := NewKeys(&File{Keys: []Key{{Role: Signing, Secret: "the same in every fuzzing process"}}})
	f.Add(keys.Token(address, "u-1", noon))
	f.Fuzz(func(t *testing.T, token string) {
		if at, _, err := keys.Session(token, noon); err == nil && at != address {
			t.Errorf("%q reports as %+v", token, at)
		}
	})
}

func BenchmarkSession(b *testing.B) {
	keys := NewKeys(NewFile(noon))
	token := keys.Token(address, "u-1", noon)
	for b.Loop() {
		if _, _, err := keys.Session(token, noon); err != nil {
			b.Fatal(err)
		}
	}
}

func TestSigningKeyRotationFailsNoToken(t *testing.T) {
	file := NewFile(noon.Add(-time.Hour))
	behind := NewKeys(file)
	old := behind.Token(address, "u-1", noon)
	file.Add(Signing, "second", noon)
	ahead := NewKeys(file)

	valid := func(keys *Keys, token string) bool {
		_, _, err := keys.Session(token, noon)
		return err == nil
	}
	if !valid(behind, ahead.Token(address, "u-1", noon.Add(SigningDelay-time.Second))) {
		t.Error("the new key signed before every process could have it")
	}
	fresh := ahead.Token(address, "u-1", noon.Add(SigningDelay))
	if !valid(ahead, old) || !valid(ahead, fresh) {
		t.Error("with both keys, a token is refused")
	}
	if err := file.Remove(Signing, "first"); err != nil {
		t.Fatal(err)
	}
	if after := NewKeys(file); valid(after, old) || !valid(after, fresh) {
		t.Error("removing the old key must end its tokens, and only those")
	}
}

func TestKeysFollowTheirFile(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		path, file := filepath.Join(t.TempDir(), "keys.json"), NewFile(noon)
		first := file.Secret(Agent)
		keys := NewKeys(file)
		defer keys.Follow(path)()
		check := func(when string, change error, want map[string]bool) {
			t.Helper()
			if change != nil {
				t.Fatal(change)
			}
			time.Sleep(reloadEvery)
			synctest.Wait()
			for secret, valid := range want {
				if who, ok := keys.Identify(secret); ok != valid || ok && who.Role != Agent {
					t.Errorf("%s: got %+v, %v; want valid = %v", when, who, ok, valid)
				}
			}
		}
		check("with no file", nil, map[string]bool{first: true, file.Secret(Signing): false, file.Secret(Cluster): false, "": false})
		next := &File{Version: fileVersion, Keys: slices.Clone(file.Keys)}
		second := next.Add(Agent, "second", noon).Secret
		check("after adding", next.Write(path), map[string]bool{first: true, second: true})
		check("with a broken file", os.WriteFile(path, []byte("{"), 0o600), map[string]bool{first: true, second: true})
		check("after removing", errors.Join(next.Remove(Agent, "first"), next.Write(path)), map[string]bool{first: false, second: true})
	})
}

func TestBadKeysFilesAreRefusedWithoutQuotingSecrets(t *testing.T) {
	for name, spoil := range map[string]func(*File){
		"a later version":      func(f *File) { f.Version = edgeFileVersion + 1 },
		"no cluster secret":    func(f *File) { _ = f.Remove(Cluster, "first") },
		"no signing key":       func(f *File) { _ = f.Remove(Signing, "first") },
		"a short key":          func(f *File) { f.Keys[0].Secret = "ff_short" },
		"one key in two roles": func(f *File) { f.Keys[0].Secret = f.Keys[1].Secret },
		"one name twice":       func(f *File) { f.Add(Agent, "first", noon) },
		"an unknown role":      func(f *File) { f.Add("root", "first", noon) },
	} {
		file := NewFile(noon)
		spoil(file)
		if err := file.validate(); err == nil || strings.Contains(err.Error(), "ff_") {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func withCookies(w *httptest.ResponseRecorder, target string) *http.Request {
	r := httptest.NewRequest(http.MethodGet, target, nil)
	for _, cookie := range w.Result().Cookies() {
		r.AddCookie(cookie)
	}
	return r
}

func TestSignInHoldsOnEveryProcessUntilItsKeyGoes(t *testing.T) {
	file := NewFile(noon)
	who, _ := NewKeys(file).Identify(file.Secret(Agent))
	w := httptest.NewRecorder()
	NewConsole(NewKeys(file), true).SignIn(w, httptest.NewRequest(http.MethodPost, "/", nil), who, noon)
	if c := w.Result().Cookies()[0]; !c.HttpOnly || !c.Secure || c.SameSite != http.SameSiteStrictMode {
		t.Errorf("the cookie is %+v", c)
	}
	signedIn := func(now time.Time) bool {
		got, ok := NewConsole(NewKeys(file), true).Caller(withCookies(w, "/"), now)
		return ok && got.Caller == who
	}
	if !signedIn(noon.Add(SignInLife-time.Second)) || signedIn(noon.Add(SignInLife)) {
		t.Error("the sign-in must last exactly its life")
	}
	_ = file.Remove(Agent, "first")
	file.Add(Agent, "first", noon)
	if signedIn(noon) {
		t.Error("the sign-in outlived its key")
	}
}

func TestCodeWorksOnceAndNotForLong(t *testing.T) {
	file := NewFile(noon)
	console := NewConsole(NewKeys(file), false)
	who, _ := console.keys.Identify(file.Secret(Agent))
	code := console.NewCode(who, noon)
	if got, ok := console.Redeem(code, noon); !ok || got != who {
		t.Errorf("first use: %+v, %v", got, ok)
	}
	if _, ok := console.Redeem(code, noon); ok {
		t.Error("the code worked twice")
	}
	if _, ok := console.Redeem(console.NewCode(who, noon), noon.Add(CodeLife)); ok {
		t.Error("the code worked after its life")
	}
}
