package launch

import (
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.com/freezeframe/internal/apiclient"
	"example.com/freezeframe/internal/server/auth"
	"example.com/freezeframe/internal/server/webhook"
)

// A cluster's ports, as offsets from its first. Nodes serve HTTP from offset 0.
const (
	peerPorts = 300
	edgePorts = 600
	lastPort  = 999

	maxNodes = peerPorts
	maxEdges = lastPort - edgePorts + 1
)

// Config describes a local cluster.
type Config struct {
	// Binary is the freezeframe executable. The default is the running one.
	Binary string
	// Dir holds the keys, logs, cluster.json and each node's directory. An existing cluster there is started again.
	Dir string
	// Port is the first of the 1,000 ports that the cluster may use. With 0 the system picks free ones.
	Port         int
	Nodes, Edges int
	// Restore is used if the cluster is founded, which it is if all its nodes are empty.
	Restore apiclient.Restore
	// TLS serves HTTPS, with a certificate made for the purpose.
	TLS bool
	// NodeFlags and EdgeFlags are added to the command lines, such as "--lateness=5s".
	NodeFlags, EdgeFlags []string
	// NodePrefix, if set, is a command that runs a node's in its own place, such as "taskset", "-c", "0-7".
	NodePrefix []string
	// Env is added to the environment of each process, such as "GOMAXPROCS=4".
	Env []string
	// Announce lets Find, and so `freezeframe ask`, discover the cluster while it runs.
	Announce bool
	// OnExit, if set, hears of a process that ends before Stop.
	OnExit func(name string, err error)
}

// Validate says what is wrong with the cluster's size or ports, if anything.
func (c *Config) Validate() error {
	switch {
	case c.Dir == "":
		return errors.New("the cluster needs a directory")
	case c.Nodes < 1 || c.Nodes > maxNodes:
		return fmt.Errorf("a local cluster has 1 to %d nodes", maxNodes)
	case c.Edges < 0 || c.Edges > maxEdges:
		return fmt.Errorf("a local cluster has 0 to %d edges", maxEdges)
	case c.Port < 0 || c.Port+slices.Max(c.portOffsets()) > 65535:
		return fmt.Errorf("port %d leaves no room for the cluster's other ports", c.Port)
	}
	return nil
}

// portOffsets lists the nodes' HTTP ports, then their peer ports, then the edges' ports.
func (c *Config) portOffsets() []int {
	var offsets []int
	for _, block := range [][2]int{{0, c.Nodes}, {peerPorts, c.Nodes}, {edgePorts, c.Edges}} {
		for i := range block[1] {
			offsets = append(offsets, block[0]+i)
		}
	}
	return offsets
}

// ports are the addresses that a cluster holds until it stops.
type ports []func()

func (p *ports) release() {
	for _, release := range *p {
		release()
	}
	*p = nil
}

var loopback = netip.MustParseAddr("127.0.0.1")

// addresses reserves an address for each of portOffsets.
func (c *Config) addresses(earlier *Manifest, held *ports) (addresses []string, err error) {
	for i, offset := range c.portOffsets() {
		wanted := netip.AddrPortFrom(loopback, 0)
		kept := earlier != nil && i >= c.Nodes && i < 2*c.Nodes
		if kept {
			// The peer address is the node's name.
			wanted, err = netip.ParseAddrPort(earlier.Nodes[i-c.Nodes].Peer)
			if err != nil || wanted.Addr() != loopback {
				return nil, fmt.Errorf("%s names a peer address that is not on %s", manifestName, loopback)
			}
		} else if c.Port != 0 {
			wanted = netip.AddrPortFrom(loopback, uint16(c.Port+offset))
		}
		address, release, err := Reserve(wanted)
		if err != nil && kept {
			return nil, fmt.Errorf("%s: %w (the cluster in %s keeps its peer addresses, whatever the port; is it running there already?)", wanted, err, c.Dir)
		} else if err != nil {
			return nil, fmt.Errorf("%s: %w (is a cluster running there already?)", wanted, err)
		}
		addresses, *held = append(addresses, address.String()), append(*held, release)
	}
	return addresses, nil
}

// plan prepares the directory and works out every command line. Secrets stay
// outside the nodes' directories, so that a node can lose its disk and return.
func (c *Config) plan(held *ports) (*Manifest, error) {
	earlier, err := ReadManifest(c.Dir)
	if err == nil && len(earlier.Nodes) != c.Nodes {
		return nil, fmt.Errorf("%s holds a cluster of %d nodes, not %d", c.Dir, len(earlier.Nodes), c.Nodes)
	}
	addresses, err := c.addresses(earlier, held)
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(filepath.Join(c.Dir, "logs"), 0o700); err != nil {
		return nil, err
	}
	keysPath := filepath.Join(c.Dir, "keys.json")
	keys, err := ensureKeys(keysPath)
	if err != nil {
		return nil, err
	}
	m := &Manifest{BackendKey: keys.CommonSecret(auth.Backend), AgentKey: keys.CommonSecret(auth.Agent), OperatorKey: keys.CommonSecret(auth.Operator)}
	for _, flag := range c.NodeFlags {
		if address, found := strings.CutPrefix(flag, "--webhook="); found {
			m.WebhookSecret = webhook.Secret(keys.Secret(auth.Cluster), address)
		}
	}
	peers := addresses[c.Nodes : 2*c.Nodes]
	keysOf := map[string]string{"node": keysPath, "edge": auth.EdgePath(keysPath)}
	scheme, shared := "http://", []string{"--peers=" + strings.Join(peers, ",")}
	if c.TLS {
		m.CAFile = filepath.Join(c.Dir, "tls-cert.pem")
		keyFile := filepath.Join(c.Dir, "tls-key.pem")
		if err := EnsureCertificate(m.CAFile, keyFile); err != nil {
			return nil, err
		}
		scheme, shared = "https://", append(shared, "--tls-cert="+m.CAFile, "--tls-key="+keyFile)
	}
	process := func(kind string, i int, address string, flags ...[]string) Process {
		log := filepath.Join(c.Dir, "logs", kind+strconv.Itoa(i))
		head := []string{c.Binary, kind, "--listen=" + address, "--audit-log=" + log + ".audit.jsonl", "--keys=" + keysOf[kind]}
		return Process{URL: scheme + address, Log: log + ".log", Command: slices.Concat(head, shared, slices.Concat(flags...))}
	}
	for i, peer := range peers {
		dir := filepath.Join(c.Dir, "node"+strconv.Itoa(i))
		p := process("node", i, addresses[i], []string{"--data=" + dir, "--peer-address=" + peer}, c.NodeFlags)
		p.Dir, p.Peer, p.Command = dir, peer, slices.Concat(c.NodePrefix, p.Command)
		if earlier != nil && len(earlier.Edges) > c.Edges {
			// A node waits for as many edges as it remembers before it closes any window.
			_ = os.Remove(filepath.Join(dir, "edges"))
		}
		m.Nodes = append(m.Nodes, p)
	}
	for i, address := range addresses[2*c.Nodes:] {
		m.Edges = append(m.Edges, process("edge", i, address, c.EdgeFlags))
	}
	return m, nil
}

func ensureKeys(path string) (*auth.File, error) {
	keys, err := auth.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		keys = auth.NewFile(time.Now())
		err = keys.Write(path)
	}
	if err != nil {
		return nil, err
	}
	return keys, keys.WriteForEdges(path)
}
