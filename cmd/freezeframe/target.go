package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"example.com/freezeframe/internal/apiclient"
	"example.com/freezeframe/internal/server/auth"
	"example.com/freezeframe/internal/tools/launch"
)

// target is the flags with which a command finds a running cluster.
type target struct {
	urls          []string
	dir, keys, ca string
	flags         *pflag.FlagSet
}

// targetHelp ends the help of each command that has a target.
const targetHelp = `

With no flags, this uses the cluster that "freezeframe demo" or "freezeframe up" is running on this machine.
With --url, the key comes from --keys, or else from FREEZEFRAME_KEY. There is no flag for it, since other users can read command lines.`

func addTargetFlags(cmd *cobra.Command) *target {
	flags := cmd.PersistentFlags()
	t := &target{flags: flags}
	flags.Var((*items)(&t.urls), "url", "the `URLs` of some nodes or edges; the next is tried if one is slow or away")
	flags.Var((*single)(&t.dir), "data", "the `directory` of a local cluster, as given to up")
	flags.StringVar(&t.keys, "keys", "", "with --url: the cluster's keys `file`")
	flags.StringVar(&t.ca, "ca", "", "with --url: a PEM `file` of certificates to trust, in place of the system's")
	setRivals(flags, []string{"data"}, remoteFlags)
	cmd.Long += targetHelp
	return t
}

// remoteFlags name a cluster by its URLs, where --data names one by its directory.
var remoteFlags = []string{"url", "keys", "ca"}

// checkOneCluster fails unless the flags leave no doubt which cluster is meant. A guess could erase the wrong one.
func (t *target) checkOneCluster() error {
	hasURL, hasDir := len(t.urls) > 0, t.dir != ""
	switch {
	case typed(t.flags, "url") && !hasURL, typed(t.flags, "data") && !hasDir:
		return usagef("--url or --data is empty, so it names no cluster") // as when a script's variable is not set
	case !hasURL && (typed(t.flags, "keys") || typed(t.flags, "ca")):
		return usagef("--keys and --ca go with --url")
	case !hasURL || !hasDir:
		return nil
	}
	manifest, err := launch.ReadManifest(t.dir)
	if err != nil && !typed(t.flags, "data") {
		return nil // a node's own FREEZEFRAME_DATA names no cluster
	}
	elsewhere := func(url string) bool {
		return !slices.Contains(slices.Concat(manifest.NodeURLs(), manifest.ReportURLs()), strings.TrimSuffix(url, "/"))
	}
	if err != nil || slices.ContainsFunc(t.urls, elsewhere) {
		return usagef("--data and --url, or FREEZEFRAME_DATA and FREEZEFRAME_URL, name different clusters; give one of them")
	}
	return nil
}

// clientToChange is client for a command that changes the cluster.
func (t *target) clientToChange(ctx context.Context) (*apiclient.Client, whereabouts, error) {
	client, err := t.client()
	if err != nil {
		return nil, whereabouts{}, err
	}
	where, err := locate(ctx, client)
	return client, where, err
}

func (t *target) client() (*apiclient.Client, error) {
	if err := t.checkOneCluster(); err != nil {
		return nil, err
	}
	if len(t.urls) > 0 {
		return t.remoteClient()
	}
	if t.dir != "" {
		manifest, err := launch.ReadManifest(t.dir)
		if err != nil {
			return nil, err
		}
		return manifest.Client()
	}
	manifest, err := launch.Find()
	if err != nil {
		return nil, fmt.Errorf(`%w: start one with "freezeframe demo", or name one with --data or --url`, err)
	}
	return manifest.Client()
}

func (t *target) remoteClient() (*apiclient.Client, error) {
	key := strings.TrimSpace(os.Getenv("FREEZEFRAME_KEY"))
	config := apiclient.Config{URLs: t.urls, BackendKey: key, AgentKey: key, OperatorKey: key}
	if cmp.Or(t.keys, key) == "" {
		return nil, usagef("--url needs a key: set FREEZEFRAME_KEY, or give --keys")
	}
	for _, address := range t.urls {
		if !strings.Contains(address, "://") {
			return nil, usagef("--url: %q must start with https:// or http://", address)
		}
	}
	if t.keys != "" {
		file, err := auth.ReadFile(t.keys)
		if err != nil {
			return nil, err
		}
		config.BackendKey, config.AgentKey, config.OperatorKey = file.CommonSecret(auth.Backend), file.CommonSecret(auth.Agent), file.CommonSecret(auth.Operator)
	}
	var err error
	config.TLS, err = apiclient.Trust(t.ca)
	return apiclient.New(config), err
}
