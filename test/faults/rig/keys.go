package rig

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"time"

	"example.com/freezeframe/test/faults/record"
)

func (n *Nemesis) keys(arguments ...string) error {
	_, err := n.run(n.ctx, append([]string{"keys", "--keys", n.keysPath()}, arguments...)...)
	return err
}

// signIn is an answer of /auth/session.
type signIn struct {
	SignedIn bool `json:"signed_in"`
	Owed     bool `json:"revocation_owed"`
	cookie   string
	status   int
}

// session signs in with a key, or else asks about a cookie or signs it out. It repeats a call that gets no answer, or is told to.
func (n *Nemesis) session(p *Process, method, key, cookie string) (s signIn, err error) {
	err = Eventually(n.ctx, func() error {
		request, err := http.NewRequestWithContext(n.ctx, method, p.URL+"/auth/session", strings.NewReader(`{"key":"`+key+`"}`))
		if err != nil {
			return err
		}
		request.Header.Set("Cookie", cookie)
		request.Close = true
		response, err := (&http.Client{Timeout: askWithin}).Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if response.Header.Get("Retry-After") != "" {
			return errors.New(response.Status)
		}
		s = signIn{status: response.StatusCode}
		s.cookie, _, _ = strings.Cut(response.Header.Get("Set-Cookie"), ";")
		return json.NewDecoder(response.Body).Decode(&s)
	})
	return s, err
}

// awaitKey waits until every process gives a status to a sign-in with a key, as each rereads the file in its own time.
func (n *Nemesis) awaitKey(key string, status int) (err error) {
	for _, p := range n.all() {
		err = errors.Join(err, within(n.ctx, 2*askWithin, func() error {
			s, err := n.session(p, http.MethodPost, key, "")
			if err == nil && s.status != status {
				err = fmt.Errorf("%s answers %d", p.Name, s.status)
			}
			return err
		}))
	}
	return err
}

func (n *Nemesis) expectCookie(what, cookie string, works bool, at ...*Process) {
	for _, p := range at {
		s, err := n.session(p, http.MethodGet, "", cookie)
		if err == nil && s.SignedIn != works {
			err = fmt.Errorf("%s answers %d with signed_in = %v", p.Name, s.status, s.SignedIn)
		}
		n.Record.Look(record.Keys, what, err)
	}
}

// rotateKeys adds a signing key and an agent's. The agent signs out while a node fails, and that node or all then lose power. At last the key is removed.
func (n *Nemesis) rotateKeys() error {
	name := fmt.Sprint("key-", n.count)
	if err := errors.Join(n.keys("add", "signing", name), n.keys("add", "agent", name)); err != nil {
		return err
	}
	newest, err := ReadKeys(n.keysPath())
	if err != nil {
		return err
	}
	key := newest["agent"]
	n.Record.Look(record.Keys, "a key that was added", n.awaitKey(key, http.StatusOK))
	ended, err := n.session(n.anyOf(n.all()), http.MethodPost, key, "")
	kept, failed := n.session(n.anyOf(n.all()), http.MethodPost, key, "")
	err = errors.Join(err, failed)
	if err != nil {
		return err
	}
	n.expectCookie("a sign-in", ended.cookie, true, n.all()...)
	n.harm(n.victim)
	at := n.anyOf(n.rest(n.victim))
	if err := Eventually(n.ctx, func() error {
		s, err := n.session(at, http.MethodDelete, "", ended.cookie)
		if err == nil && (s.Owed || s.status != http.StatusOK) {
			err = fmt.Errorf("the sign-out is not recorded: %+v", s)
		}
		return err
	}); err != nil {
		return err
	}
	n.expectCookie("a cookie that was signed out", ended.cookie, false, n.rest(n.victim)...)
	if n.coin() {
		n.cutPower(n.Nodes...)
	}
	for _, p := range n.all() {
		n.relieve(p)
	}
	n.expectCookie("a cookie that was signed out during a fault", ended.cookie, false, append([]*Process{n.victim}, n.rest(n.victim)...)...)
	n.expectCookie("a colleague's cookie", kept.cookie, true, n.all()...)
	if err := n.keys("remove", "agent", name); err != nil {
		return err
	}
	n.Record.Look(record.Keys, "a key that was removed", n.awaitKey(key, http.StatusUnauthorized))
	n.expectCookie("a cookie of a key that was removed", kept.cookie, false, n.all()...)
	return nil
}

// rotateClusterKey takes the documented steps, with a rolling restart after each. An edge that has only the old key must then learn nothing.
func (n *Nemesis) rotateClusterKey() error {
	before, err := os.ReadFile(n.edgeKeysPath())
	if err != nil {
		return err
	}
	name := fmt.Sprint("key-", n.count)
	for _, step := range [][]string{{"add", "cluster", name}, {"promote", name}, {"remove", "cluster", n.clusterKey}} {
		if err := n.keys(step...); err != nil {
			return err
		}
		secret, err := n.WebhookSecret(n.ctx)
		if err := errors.Join(err, n.TrustWebhook(secret), n.rollingRestart()); err != nil {
			return err
		}
	}
	n.clusterKey = name
	stale := n.newProcess("edge")
	stale.flags = []string{"--keys", n.edgeKeysPath() + ".old"}
	n.must(os.WriteFile(stale.flags[1], before, 0o600))
	n.start(stale)
	defer kill(stale)
	n.Record.Look(record.Strangers, "an edge with a cluster key that was removed", n.staysUnready(stale, 4*time.Second))
	var wrong error
	if _, err := n.Call(n.ctx, http.MethodGet, &Process{URL: "http://" + n.victim.peer}, "/"); err == nil {
		wrong = errors.New("it answers")
	}
	n.Record.Look(record.Strangers, "a node's peer port, without TLS", wrong)
	return nil
}
