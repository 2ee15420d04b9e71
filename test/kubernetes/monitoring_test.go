//go:build kubernetes

package kubernetes_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// missingNode has two of three nodes, beside an edge and another release's node.
const missingNode = `rule_files: [alerts.yaml]
tests:
  - interval: 15s
    input_series:
      - {series: 'up{job="freezeframe", namespace="default", app_kubernetes_io_instance="freezeframe", app_kubernetes_io_component="node", pod="0"}', values: 1x80}
      - {series: 'up{job="freezeframe", namespace="default", app_kubernetes_io_instance="freezeframe", app_kubernetes_io_component="node", pod="1"}', values: 1x80}
      - {series: 'up{job="freezeframe", namespace="default", app_kubernetes_io_instance="freezeframe", app_kubernetes_io_component="node", pod="2"}', values: _x40 1x40}
      - {series: 'up{job="freezeframe", namespace="default", app_kubernetes_io_instance="freezeframe", app_kubernetes_io_component="edge"}', values: 1x80}
      - {series: 'up{job="freezeframe", namespace="default", app_kubernetes_io_instance="other", app_kubernetes_io_component="node"}', values: 1x80}
    alert_rule_test:
      - alertname: FreezeframeNodeMissing
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: Only 2 of 3 nodes have a running pod. kubectl describe pod says why.}
      - {alertname: FreezeframeNodeMissing, eval_time: 12m}
`

func TestTheChartsAlertsFire(t *testing.T) {
	t.Parallel()
	p := &platform{T: t, dir: t.TempDir()}
	p.env = []string{"HOME=" + p.dir, "PATH=" + os.Getenv("PATH")}
	deploy, err := filepath.Abs("../../deploy")
	p.check(err)
	p.check(os.Symlink(deploy, p.path("deploy")))
	p.check(os.WriteFile(p.path("missing_test.yaml"), []byte(missingNode), 0o600))
	// A PrometheusRule's spec is a file of rules.
	p.sh("helm template" + chart + `--set image=a,monitoring.enabled=true --show-only templates/monitoring.yaml |
			sed -n '/^  groups:/,$s/^  //p' >alerts.yaml
		cp deploy/prometheus/alerts_test.yaml .
		promtool test rules alerts_test.yaml missing_test.yaml`)
	p.wantOutput("helm template"+chart+"--set image=a | grep -c monitoring.coreos.com || true", "^0$")
}

// monitor follows the page, with resource types that take any content in place of the Prometheus Operator's.
// It then reads a node's metrics with the Secret that the PodMonitor names.
func monitor(k *kubelet) {
	for _, kind := range []string{"PodMonitor", "PrometheusRule"} {
		k.check(k.call(http.MethodPost, "/apis/apiextensions.k8s.io/v1/customresourcedefinitions", fmt.Appendf(nil, `{
			"metadata": {"name": "%[2]s.monitoring.coreos.com"},
			"spec": {"group": "monitoring.coreos.com", "scope": "Namespaced", "names": {"kind": %[1]q, "plural": %[2]q}, "versions": [{
				"name": "v1", "served": true, "storage": true, "schema": {"openAPIV3Schema": {"type": "object", "x-kubernetes-preserve-unknown-fields": true}}}]}}`,
			kind, strings.ToLower(kind)+"s"), nil))
	}
	k.sh("kubectl wait --timeout 5m --for condition=established crd --all\n" + fromPage(k.T, "monitoring.enabled"))
	k.awaitOutput(`credentials=$(kubectl get podmonitor freezeframe -o jsonpath={.spec.podMetricsEndpoints[0].authorization.credentials.name})
		key=$(kubectl get secret "$credentials" -o jsonpath={.data.key} | base64 -d)
		curl -sS --cacert tls.crt -H "Authorization: Bearer $key" "$FREEZEFRAME_URL/metrics" | grep ^freezeframe_ready`, "freezeframe_ready 1")
}
