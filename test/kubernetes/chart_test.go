//go:build kubernetes

// Package kubernetes_test follows docs/kubernetes.md on a real API server, scheduler and controllers. The script "check" runs it.
package kubernetes_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
)

// fromPage returns the page's block of commands that has some words in it.
func fromPage(t *testing.T, words string) string {
	t.Helper()
	page, err := os.ReadFile("../../docs/kubernetes.md")
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(string(page), -1) {
		if strings.Contains(block[1], words) {
			return block[1]
		}
	}
	t.Fatalf("the page has no command with %q: %v", words, err)
	return ""
}

// releasing keeps the tests from running scripts/image at once. Its first run installs tools, which a second would find half there.
var releasing sync.Mutex

// release puts the binary, the image and the chart where a user has them.
func (p *platform) release() {
	releasing.Lock()
	defer releasing.Unlock()
	root, err := filepath.Abs("../..")
	p.check(err)
	build := exec.CommandContext(p.Context(), "bash", "-euc", `mkdir "$0/dist" && ln -s "$PWD/deploy" "$0/deploy"
		CGO_ENABLED=0 go build -ldflags "-s -w" -o "$0/bin/freezeframe" ./cmd/freezeframe
		scripts/image "$0/dist/freezeframe-test-oci.tar" "$(go env GOARCH)=$0/bin/freezeframe"`, p.dir)
	build.Dir = root
	if out, err := build.CombinedOutput(); err != nil {
		p.Fatalf("%v\n%s", err, out)
	}
}

func startWithTheImage(t *testing.T) *kubelet {
	p := startPlatform(t)
	p.release() // while the API server starts
	p.startControllers()
	p.sh(fromPage(t, "crane push"))
	return startKubelet(p)
}

// The steps build on each other, so the first that fails ends the test.
func TestTheChartFromAReleaseToAVerdict(t *testing.T) {
	t.Parallel()
	k := startWithTheImage(t)
	for _, step := range []struct {
		name string
		run  func(*kubelet)
	}{
		{"install", install}, {"refusals", refusals}, {"rollback", rollBack}, {"upgrade", upgrade}, {"reinstall", reinstall}, {"restore", restore},
		{"monitoring", monitor}, {"upgrade with a node down", upgradeWithANodeDown},
	} {
		t.Log(step.name)
		step.run(k)
		if got := k.starts("init"); got != 1 {
			t.Fatalf("after the %s, %d pods have run init", step.name, got)
		}
	}
}

const (
	chart   = " freezeframe deploy/helm/freezeframe "
	set     = "helm upgrade" + chart + "--reset-then-reuse-values --set "
	restart = "kubectl rollout restart statefulset/freezeframe-node"
	access  = " --keys keys.json --ca tls.crt"
	ask     = `freezeframe ask "u-1001, last 30 min"` + access
	verdict = "Host's uplink: "
)

func (p *platform) wantOutput(script, pattern string) {
	p.Helper()
	if out := p.sh(script); !regexp.MustCompile(pattern).MatchString(out) {
		p.Fatalf("%s\nprints nothing like %s:\n%s", script, pattern, out)
	}
}

// awaitOutput repeats a question until it is answered, since a stalled machine may get it refused.
func (p *platform) awaitOutput(script, pattern string) {
	p.Helper()
	p.eventually(script+" prints "+pattern, func() bool {
		out, _ := p.command(p.Context(), script).CombinedOutput() // the output is judged
		matches := regexp.MustCompile(pattern).Match(out)
		if !matches {
			p.Logf("%s", out)
		}
		return matches
	})
}

// forward stands for kubectl port-forward.
func (k *kubelet) forward(scheme, pod string) {
	k.env = append(k.env, "FREEZEFRAME_URL="+scheme+"://"+k.address(pod, "7400"))
}

// wantTheVerdict asks at an edge, and leaves the port forwarded to a node.
func (k *kubelet) wantTheVerdict(scheme string) {
	k.Helper()
	k.forward(scheme, k.sh(`kubectl get pods -l app.kubernetes.io/component=edge --no-headers --field-selector status.phase=Running |
		awk '$3 != "Terminating" && !found++ { print $1 }'`))
	k.awaitOutput(ask, verdict)
	k.forward(scheme, "freezeframe-node-0")
}

func install(k *kubelet) {
	k.sh(fromPage(k.T, "keys init"))
	k.sh(fromPage(k.T, "--set image=\"$IMAGE\" --wait"))
	k.forward("https", "freezeframe-node-0")
	commands := strings.Split(fromPage(k.T, "simulate"), "\n")
	k.awaitOutput(commands[0]+" | awk '/ active .* ready/ { print $2 }' | sort | xargs", "^a b c\n$") // the zones
	k.sh(commands[1])
	k.awaitOutput(commands[2], verdict)
	k.sh(`kubectl wait --timeout 5m --for condition=complete job/freezeframe-init
		kubectl wait --timeout 5m --for jsonpath={.status.disruptionsAllowed}=1 pdb/freezeframe-node
		kubectl wait --timeout 5m --for jsonpath={.status.readyReplicas}=2 deployment/freezeframe-edge`)
	k.wantTheVerdict("https")
}

func refusals(k *kubelet) {
	k.wantOutput("helm template"+chart+"--set image=a | grep -c 'kind: Job' || true", "^0$")
	k.wantOutput("helm template"+chart+"--set image=a,nodes.replicas=5 --kube-version 1.35.0", "node-4.freezeframe-nodes")
	for values, cause := range map[string]string{
		"image=": "set image", "image=a,nodes.replica=5": "replica", "image=a,nodes.replicas=2": "minimum", "image=a,nodes.replicas=5": "not told its zone",
	} {
		k.wantOutput("! helm template"+chart+"--kube-version 1.34.0 --set "+values, cause)
	}
}

func rollBack(k *kubelet) {
	k.sh(`helm upgrade` + chart + `--reuse-values --set edges.maxReplicas=30
		kubectl wait --timeout 5m --for delete job/freezeframe-init
		helm rollback freezeframe 1
		kubectl wait --timeout 5m --for condition=complete job/freezeframe-init`)
}

func upgrade(k *kubelet) {
	k.sh("IMAGE=$IMAGE-next\n" + fromPage(k.T, "nodes.image="))
	if nodes := k.starts("node"); nodes != 6 {
		k.Fatalf("%d node pods have started, and each of the three should have been replaced once", nodes)
	}
	k.wantTheVerdict("https")
}

func reinstall(k *kubelet) {
	k.sh("helm uninstall freezeframe")
	k.eventually("the pods are gone", func() bool { return k.sh("kubectl get pods -o name") == "" })
	k.sh("helm install" + chart + `--set image="$IMAGE",behindProxy=true,edges.shutdownDelaySeconds=0 --wait`)
	k.wantTheVerdict("http")
}

// restore backs up two rooms and then erases one, which only the audit logs know of.
func restore(k *kubelet) {
	k.sh("freezeframe simulate --live --kinds uplink-cap --ago 3h" + access)
	k.sh(fromPage(k.T, "freezeframe backup"))
	k.sh("freezeframe erase room \"$(" + ask + ` --json | grep -o 'sim-[0-9]*-uplink-cap-1' | sed -n 1p)"` + access)
	k.sh(fromPage(k.T, "delete pvc"))
	k.forward("https", "freezeframe-node-0")
	for _, node := range []string{"freezeframe-node-0", "freezeframe-node-1", "freezeframe-node-2"} {
		k.eventually(node+" is alive", func() bool { return answers(k.Context(), "https://"+k.address(node, "7400")+"/livez") })
		if answers(k.Context(), "https://"+k.address(node, "7400")+"/readyz") {
			k.Fatalf("%s is ready without a cluster", node)
		}
	}
	k.sh("mkdir audit && cp claims/audit-*/*/*.jsonl audit") // in place of kubectl cp
	k.sh(fromPage(k.T, "--restore"))
	k.awaitOutput(`freezeframe ask "u-1001, 3 hours ago"`+access, verdict)
	k.awaitOutput(ask, "was not in any room at the time given")
}

// keepTheFirstNodeDown cordons every machine, so that the pod which replaces that node has nowhere to run.
func (k *kubelet) keepTheFirstNodeDown() {
	k.sh(`kubectl get nodes -o name | xargs kubectl cordon
		kubectl delete pod freezeframe-node-0
		kubectl wait --timeout 5m --for jsonpath={.status.readyReplicas}=2 statefulset/freezeframe-node`)
}

func upgradeWithANodeDown(k *kubelet) {
	k.sh(set + "nodes.image=$IMAGE-next --wait")
	// An upgrade whose first node cannot start is rolled back with no more ado.
	k.sh(set + `nodes.nodeSelector.no=where
		kubectl wait --timeout 5m --for jsonpath={.status.updatedReplicas}=1 statefulset/freezeframe-node
		helm rollback freezeframe --wait`)
	k.keepTheFirstNodeDown()
	const others = "kubectl get pods freezeframe-node-{1,2} --ignore-not-found -o custom-columns=:.metadata.uid,:.metadata.deletionTimestamp"
	before := k.sh(others)
	k.sh(set + "edges.maxReplicas=30")
	const release = "kubectl get deployment/freezeframe-edge -o jsonpath={.metadata.generation} && helm history freezeframe"
	released := k.sh(release)
	const accept = "kubectl -n default annotate --overwrite statefulset freezeframe-node freezeframe/repair=4"
	k.sh(strings.Replace(accept, "=4", "=2", 1)) // An earlier repair lets nothing through.
	for _, roll := range []string{set + "nodes.image=$IMAGE", "helm rollback freezeframe 1", restart} {
		k.wantOutput("! "+roll, "not all nodes are ready.*"+accept)
	}
	if now := k.sh(release); now != released {
		k.Fatalf("a refused change has left its mark. The edges and Helm's history were\n%s\nand are\n%s", released, now)
	}
	if now := k.sh(others); now != before {
		k.Fatalf("with one node down, a roll has stopped another. They were\n%s\nand are\n%s", before, now)
	}
	k.sh(accept + "\n" + set + "nodes.image=$IMAGE")
}

func TestNodesAreAddedAndRemovedWithoutARoll(t *testing.T) {
	t.Parallel()
	k := startWithTheImage(t)
	install(k)
	k.sh(set + "nodes.zones=false --wait")
	const others = "kubectl get pods freezeframe-node-{0,1,2} -o custom-columns=:.metadata.uid,:.metadata.deletionTimestamp"
	before := k.sh(others)
	k.sh(set + "nodes.replicas=4 --wait")
	k.wantOutput("! "+set+"nodes.replicas=3", "freezeframe-node-3 is still a member")
	keepTheFourthNode(k)
	k.awaitOutput("freezeframe member remove "+k.address("freezeframe-node-3", "7700")+access+" && echo removed", "removed\n$")
	k.sh("kubectl wait --timeout 5m --for jsonpath={.status.readyReplicas}=3 statefulset/freezeframe-node\n" + set + "nodes.replicas=3 --wait")
	if now := k.sh(others); now != before {
		t.Errorf("the other nodes were\n%s\nand are\n%s", before, now)
	}
	k.wantTheVerdict("https")
}

// keepTheFourthNode lowers the replicas in each way that passes the chart's templates by.
func keepTheFourthNode(k *kubelet) {
	const fourth = "kubectl get pod freezeframe-node-3 -o custom-columns=:.metadata.uid,:.metadata.deletionTimestamp"
	before := k.sh(fourth)
	rendered := "helm get values freezeframe -o yaml | helm template" + chart + "-f - --set nodes.replicas=3 -s templates/nodes.yaml"
	for _, shrink := range []string{"helm rollback freezeframe 2", rendered + " | kubectl apply --server-side --force-conflicts --field-manager helm -f -"} {
		k.wantOutput("! ( "+shrink+" )", "still members.*Keep nodes.replicas at 4")
	}
	k.sh("kubectl scale statefulset/freezeframe-node --replicas 3")
	k.awaitOutput("kubectl get events --field-selector reason=FailedDelete", "freezeframe-node-3 is still a member")
	if now := k.sh(fourth); now != before {
		k.Fatalf("the fourth node was\n%s\nand is\n%s", before, now)
	}
	k.sh(set + "nodes.replicas=4 --force-conflicts --wait")
}

// A change would replace the stuck node, and then stop the next while the first is still down.
func TestARollThatIsStuckLetsNoChangeThroughWhileAnotherNodeIsDown(t *testing.T) {
	t.Parallel()
	k := startWithTheImage(t)
	install(k)
	k.sh(set + `nodes.nodeSelector.no=where
		kubectl wait --timeout 5m --for jsonpath={.status.updatedReplicas}=1 statefulset/freezeframe-node`)
	k.hang("freezeframe-node-0")
	k.sh("kubectl wait --timeout 5m --for jsonpath={.status.readyReplicas}=1 statefulset/freezeframe-node")
	k.wantOutput("! "+restart, "not all nodes are ready")
}
