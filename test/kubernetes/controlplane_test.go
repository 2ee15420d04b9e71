//go:build kubernetes

package kubernetes_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/freezeframe/internal/apiclient"
	"example.com/freezeframe/internal/lib/sleep"
	"example.com/freezeframe/internal/tools/launch"
)

const (
	// patience only turns a hang into a failure.
	patience  = 5 * time.Minute
	pollEvery = 50 * time.Millisecond
	token     = "the-tests-administrator"
	namespace = "/api/v1/namespaces/default"
)

// platform is a control plane and a registry on loopback, and the directory in which a user types commands.
type platform struct {
	*testing.T
	dir, apiServer string
	// env is all that the commands see, so that none can find the user's own cluster or credentials.
	env    []string
	client *http.Client
}

func startPlatform(t *testing.T) *platform {
	p := &platform{T: t, dir: t.TempDir()}
	etcd, etcdPeer, api, registry := p.reserve(), p.reserve(), p.reserve(), p.reserve()
	p.apiServer = "https://" + api.String()
	p.env = []string{
		"HOME=" + p.dir, "KUBECONFIG=" + p.path("kubeconfig"), "PATH=" + p.path("bin") + ":" + os.Getenv("PATH"),
		"IMAGE=" + registry.String() + "/freezeframe:test",
	}
	p.sh(`openssl req -x509 -newkey rsa:2048 -nodes -keyout api.key -out api.crt -subj /CN=api -addext subjectAltName=IP:127.0.0.1
		echo ` + token + `,admin,admin,system:masters >tokens.csv
		kubectl config set-cluster test --certificate-authority api.crt --server ` + p.apiServer + `
		kubectl config set-credentials admin --token ` + token + `
		kubectl config set-context test --cluster test --user admin --namespace default
		kubectl config use-context test`)
	trust, err := apiclient.Trust(p.path("api.crt"))
	p.check(err)
	p.client = &http.Client{Transport: &http.Transport{TLSClientConfig: trust}}

	p.serve("crane registry serve --address %s", registry)
	p.serve("etcd --data-dir etcd --listen-client-urls http://%[1]s --advertise-client-urls http://%[1]s --listen-peer-urls http://%[2]s "+
		"--initial-advertise-peer-urls http://%[2]s --initial-cluster default=http://%[2]s", etcd, etcdPeer)
	// From 1.35 on, the feature gate is on by default. No kubelet reports these machines' health, so they must not be tainted for that.
	p.serve("kube-apiserver --etcd-servers http://%s --bind-address 127.0.0.1 --advertise-address 127.0.0.1 --secure-port %d "+
		"--endpoint-reconciler-type none --service-cluster-ip-range 10.0.0.0/24 --tls-cert-file api.crt --tls-private-key-file api.key "+
		"--token-auth-file tokens.csv --authorization-mode RBAC --service-account-issuer test --service-account-key-file api.crt "+
		"--service-account-signing-key-file api.key --feature-gates PodTopologyLabelsAdmission=true --disable-admission-plugins TaintNodesByCondition", etcd, api.Port())
	return p
}

func (p *platform) startControllers() {
	p.eventually("the API server is ready", func() bool {
		return p.call(http.MethodGet, "/readyz", nil, nil) == nil && p.call(http.MethodGet, namespace, nil, nil) == nil
	})
	p.serve("kube-scheduler --kubeconfig kubeconfig --secure-port 0 --leader-elect=false")
	p.serve("kube-controller-manager --kubeconfig kubeconfig --secure-port 0 --leader-elect=false " +
		"--kube-api-qps 200 --kube-api-burst 200 --horizontal-pod-autoscaler-sync-period 500ms --controllers " +
		"statefulset,deployment,replicaset,job,horizontalpodautoscaling,disruption,serviceaccount,garbagecollector,persistentvolume-binder,pvc-protection")
	p.sh("kubectl label namespace default pod-security.kubernetes.io/enforce=restricted")
	p.addMachinesAndDisks()
}

// addMachinesAndDisks gives zone a more machines than the others, so that only the chart's rules spread the nodes.
func (p *platform) addMachinesAndDisks() {
	for i, zone := range "aaaabc" {
		p.check(p.call(http.MethodPost, "/api/v1/nodes", fmt.Appendf(nil, `{
			"metadata": {"name": "machine-%d", "labels": {"kubernetes.io/hostname": "machine-%[1]d", "topology.kubernetes.io/zone": "%c"}},
			"status": {"allocatable": {"cpu": "8", "memory": "32Gi", "pods": "100"}}}`, i, zone), nil))
	}
	for i := range 9 { // two for each node, and three for a restore or a fourth node
		p.check(p.call(http.MethodPost, "/api/v1/persistentvolumes", fmt.Appendf(nil, `{"metadata": {"name": "disk-%d"},
			"spec": {"capacity": {"storage": "100Gi"}, "accessModes": ["ReadWriteOnce"], "hostPath": {"path": %q}}}`, i, p.path("unused")), nil))
	}
}

func (p *platform) path(parts ...string) string { return filepath.Join(p.dir, filepath.Join(parts...)) }

func (p *platform) check(err error) {
	p.Helper()
	if err != nil {
		p.Fatal(err)
	}
}

func (p *platform) reserve() netip.AddrPort {
	address, release, err := launch.Reserve(netip.MustParseAddrPort("127.0.0.1:0"))
	if err != nil {
		panic(err) // the kubelet's goroutines call this too
	}
	p.Cleanup(release)
	return address
}

func (p *platform) command(ctx context.Context, script string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, "bash", "-euo", "pipefail", "-c", script)
	cmd.Dir, cmd.Env, cmd.WaitDelay = p.dir, p.env, time.Second
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return cmd
}

// sh runs a script that must succeed, and returns what it printed.
func (p *platform) sh(script string) string {
	p.Helper()
	ctx, cancel := context.WithTimeout(p.Context(), patience)
	defer cancel()
	out, err := p.command(ctx, script).CombinedOutput()
	if err != nil {
		p.Fatalf("%s\n%v\n%s", script, err, out)
	}
	return strings.TrimSpace(string(out))
}

// serve runs a server until the test ends.
func (p *platform) serve(format string, args ...any) {
	cmd := p.command(p.Context(), "exec "+fmt.Sprintf(format, args...))
	var log bytes.Buffer
	cmd.Stdout, cmd.Stderr = &log, &log
	p.check(cmd.Start())
	p.Cleanup(func() {
		_ = cmd.Wait() // it has been killed
		p.showOnFailure(strings.Fields(format)[0], log.Bytes())
	})
}

func (p *platform) showOnFailure(name string, log []byte) {
	if p.Failed() {
		p.Logf("%s ended with:\n%s", name, log[max(0, len(log)-1500):])
	}
}

func (p *platform) eventually(what string, done func() bool) {
	p.Helper()
	ctx, cancel := context.WithTimeout(p.Context(), patience)
	defer cancel()
	for !done() {
		if !sleep.For(ctx, pollEvery) {
			p.Fatalf("it never happened that %s", what)
		}
	}
}

// call asks the API server.
func (p *platform) call(method, path string, body []byte, answer any) error {
	request, err := http.NewRequestWithContext(p.Context(), method, p.apiServer+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+token)
	if method == http.MethodPatch {
		request.Header.Set("Content-Type", "application/merge-patch+json")
	}
	response, err := p.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if response.StatusCode >= http.StatusMultipleChoices {
		return fmt.Errorf("%s %s: %s", method, path, text)
	}
	if err != nil || answer == nil {
		return err
	}
	return json.Unmarshal(text, answer)
}
