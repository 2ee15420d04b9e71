// Package auth decides who a caller is: by key, by session token, or by console sign-in.
//
// All secrets of a cluster are in one keys file. Every node has a copy, and every edge one with hashes
// for keys. Nothing else is shared, so any process can check any credential.
package auth

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// Role says what a key may do.
type Role string

// The roles. No role includes another's rights, but that an operator may also monitor.
const (
	Backend  Role = "backend"  // registers sessions
	Agent    Role = "agent"    // reads verdicts, timelines and recordings
	Operator Role = "operator" // erases, backs up, profiles, and changes the cluster
	Monitor  Role = "monitor"  // reads metrics and status
	Signing  Role = "signing"  // never presented: it signs session tokens and console cookies
	Cluster  Role = "cluster"  // never presented: processes authenticate each other by it
)

// Roles lists every role.
var Roles = []Role{Backend, Agent, Operator, Monitor, Signing, Cluster}

const (
	fileVersion = 1
	// firstName is that of the keys that a file is made with.
	firstName = "first"
	// minSecretBytes keeps out keys that someone made up on the spot.
	minSecretBytes = 24
	// SigningDelay is the time that an operator has to copy a new signing key to every process before it signs.
	SigningDelay = 15 * time.Minute
)

// Key is one secret with its role. The name is not secret, and is what the audit log shows.
type Key struct {
	Role   Role   `json:"role"`
	Name   string `json:"name"`
	Secret string `json:"secret,omitzero"`
	// SHA256, in hex, stands in for the secret in a file for edges.
	SHA256  string    `json:"sha256,omitzero"`
	Created time.Time `json:"created,omitzero"`
}

// File is the contents of a keys file.
type File struct {
	Version int   `json:"version"`
	Keys    []Key `json:"keys"`
}

// NewFile returns random secrets for a new cluster: one key of each role.
func NewFile(now time.Time) *File {
	f := &File{Version: fileVersion}
	for _, role := range Roles {
		f.Add(role, firstName, now)
	}
	return f
}

// The prefix lets people and secret scanners see what a leaked key is.
func newSecret(kind Role) string { return "ff_" + string(kind) + "_" + rand.Text() + rand.Text() }

// Add adds a random key and returns it.
func (f *File) Add(role Role, name string, now time.Time) Key {
	key := Key{Role: role, Name: name, Secret: newSecret(role), Created: now.UTC().Truncate(time.Second)}
	f.Keys = append(f.Keys, key)
	return key
}

func (f *File) index(role Role, name string) int {
	return slices.IndexFunc(f.Keys, func(k Key) bool { return k.Role == role && k.Name == name })
}

func (f *File) take(role Role, name string) (Key, error) {
	i := f.index(role, name)
	if i < 0 {
		return Key{}, fmt.Errorf("there is no %s key named %q", role, name)
	}
	key := f.Keys[i]
	f.Keys = slices.Delete(f.Keys, i, i+1)
	return key, nil
}

// Remove takes out a key.
func (f *File) Remove(role Role, name string) error {
	_, err := f.take(role, name)
	return err
}

// Promote makes a cluster key the first, which is the one that processes present to each other.
func (f *File) Promote(name string) error {
	key, err := f.take(Cluster, name)
	if err == nil {
		f.Keys = slices.Insert(f.Keys, 0, key)
	}
	return err
}

// Secrets returns the secrets of the role's keys, in the file's order.
func (f *File) Secrets(role Role) (secrets []string) {
	for _, key := range f.Keys {
		if key.Role == role {
			secrets = append(secrets, key.Secret)
		}
	}
	return secrets
}

// Secret returns the secret of the role's newest key, or "" if it has none. That is the last, unless Promote has moved it.
func (f *File) Secret(role Role) string {
	var newest Key
	for _, key := range f.Keys {
		if key.Role == role && (key.Created.IsZero() || !key.Created.Before(newest.Created)) {
			newest = key
		}
	}
	return newest.Secret
}

// CommonSecret returns the secret that a command presents if it has the whole file. That is the role's first key while there is one,
// since a later key may be one person's own, and the audit log would name them.
func (f *File) CommonSecret(role Role) string {
	if i := f.index(role, firstName); i >= 0 {
		return f.Keys[i].Secret
	}
	return f.Secret(role)
}

func (f *File) validate() error {
	switch {
	case f.Version != fileVersion && !f.ForEdges():
		return fmt.Errorf("version is %d, and this release reads up to version %d", f.Version, edgeFileVersion)
	case f.Secret(Signing) == "" || f.Secret(Cluster) == "":
		return errors.New("there must be a signing key and a cluster key")
	}
	names, secrets := map[Key]bool{}, map[[sha256.Size]byte]bool{}
	for _, key := range f.Keys {
		name := Key{Role: key.Role, Name: key.Name}
		switch {
		case !slices.Contains(Roles, key.Role):
			return fmt.Errorf("role %q is not one of %v", key.Role, Roles)
		case key.Name == "" || names[name]:
			return fmt.Errorf("each %s key needs a name of its own, which %q is not", key.Role, key.Name)
		case len(key.Secret) < minSecretBytes && (key.SHA256 == "" || key.Role == Signing || key.Role == Cluster) || secrets[key.hash()]:
			return fmt.Errorf("%s key %q needs a secret of its own, of at least %d bytes", key.Role, key.Name, minSecretBytes)
		}
		names[name], secrets[key.hash()] = true, true
	}
	return nil
}

// ReadFile reads and checks a keys file.
func ReadFile(path string) (*File, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var f File
	if json.Unmarshal(bytes.TrimPrefix(text, []byte("\ufeff")), &f) != nil {
		// The decoder's own error may quote a secret.
		return nil, fmt.Errorf("%s is not a keys file", path)
	}
	if err := f.validate(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return &f, nil
}

// Write replaces the file at path in one step, so that a reloading process never sees half of it.
// Whoever could read it still can. A new file is readable by its owner alone.
func (f *File) Write(path string) error {
	if err := f.validate(); err != nil {
		return err
	}
	text, err := json.Marshal(f, jsontext.WithIndent("  "))
	if err != nil {
		return err
	}
	return replaceFile(path, append(text, '\n'))
}
