package auth

import (
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"log/slog"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// reloadEvery is how soon a change to the keys file takes effect.
const reloadEvery = time.Second

// Keys checks credentials against the current contents of a keys file.
type Keys struct {
	// TokenLife is how long a session's token lasts at least. Set it before first use.
	TokenLife time.Duration
	// Origin names the cluster in tokens, and stays the same when that is restored. Set it before the first token.
	Origin uint64
	// FormerOrigin, if set, is also taken in tokens.
	FormerOrigin uint64
	// Trial says that the cluster is or may be a trial restore, and so takes no token that names no cluster.
	Trial bool

	ring atomic.Pointer[ring]
	// stale is why the last reload failed, if it did.
	stale atomic.Pointer[error]
}

// ring is one version of the keys file, made ready for checking.
type ring struct {
	file    *File
	bearers []bearer
	signers []*signer
	// era moves on whenever a signing key goes.
	era uint64
}

type bearer struct {
	hash [sha256.Size]byte
	who  Caller
}

// Caller is who made a request.
type Caller struct {
	Role Role
	// Name is "key:" and a key's name, or "oidc:" and a person's address.
	Name string
	// key tells a key from a later one of the same name. It is zero for a person.
	key [8]byte
}

// NewKeys returns the keys of a valid file.
func NewKeys(f *File) *Keys {
	k := &Keys{TokenLife: DefaultTokenLife}
	k.use(f)
	return k
}

func (k *Keys) use(f *File) {
	r := &ring{file: f}
	for _, key := range f.Keys {
		switch hash := key.hash(); key.Role {
		case Cluster:
		case Signing:
			r.signers = append(r.signers, newSigner(key))
		default:
			r.bearers = append(r.bearers, bearer{hash, Caller{key.Role, "key:" + key.Name, [8]byte(hash[:])}})
		}
	}
	if old := k.ring.Load(); old != nil {
		kept := f.Secrets(Signing)
		r.era = old.era
		if slices.ContainsFunc(old.file.Secrets(Signing), func(secret string) bool { return !slices.Contains(kept, secret) }) {
			r.era++
		}
	}
	k.ring.Store(r)
}

// Era changes when a signing key is removed. A token that was checked in another era must be checked again.
func (k *Keys) Era() uint64 { return k.ring.Load().era }

// ClusterSecrets returns the cluster keys that the file now has.
func (k *Keys) ClusterSecrets() []string { return k.ring.Load().file.Secrets(Cluster) }

// Stale says why the keys in force may not be the file's, if the last reload failed.
func (k *Keys) Stale() error {
	if err := k.stale.Load(); err != nil {
		return *err
	}
	return nil
}

// Follow takes up changes to the file at path until stop is called.
// A file that is missing or invalid leaves the last good keys in force.
func (k *Keys) Follow(path string) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var following sync.WaitGroup
	following.Go(func() { k.follow(ctx, path) })
	return func() {
		cancel()
		following.Wait()
	}
}

func (k *Keys) follow(ctx context.Context, path string) {
	tick := time.NewTicker(reloadEvery)
	defer tick.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-tick.C:
		}
		f, err := ReadFile(path)
		switch {
		case err != nil && k.Stale() == nil:
			slog.Error("cannot reload the keys; the last good ones stay in force", "error", err)
		case err == nil && !reflect.DeepEqual(f, k.ring.Load().file):
			k.use(f)
			slog.Info("reloaded the keys", "keys", len(f.Keys))
		}
		k.stale.Store(&err)
	}
}

// Identify returns whose key the secret is. Its time depends on no stored key's value.
func (k *Keys) Identify(secret string) (who Caller, ok bool) {
	hash := sha256.Sum256([]byte(secret))
	for _, b := range k.ring.Load().bearers {
		if subtle.ConstantTimeCompare(hash[:], b.hash[:]) == 1 {
			who, ok = b.who, true
		}
	}
	return who, ok
}

// holds reports whether the caller's key is still in the file.
func (k *Keys) holds(who Caller) bool {
	return slices.ContainsFunc(k.ring.Load().bearers, func(b bearer) bool { return b.who == who })
}
