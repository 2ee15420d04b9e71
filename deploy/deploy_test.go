// Package deploy_test keeps the dashboards, alerts and settings in step with the code.
package deploy_test

import (
	"io/fs"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"
)

// find returns what the pattern's group matches in the files under root whose names end in suffix.
func find(t *testing.T, root, suffix, pattern string) map[string]bool {
	t.Helper()
	found, match, repo := map[string]bool{}, regexp.MustCompile(pattern), os.DirFS("..")
	err := fs.WalkDir(repo, root, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, suffix) {
			return err
		}
		text, err := fs.ReadFile(repo, path)
		for _, groups := range match.FindAllSubmatch(text, -1) {
			found[string(groups[1])] = true
		}
		return err
	})
	if err != nil || len(found) == 0 {
		t.Fatalf("nothing like %s in %s: %v", pattern, root, err)
	}
	return found
}

// Metrics are found in the source, because one with labels is not served until it has a value.
func TestEveryMetricThatIsNamedExists(t *testing.T) {
	declared := find(t, "internal", ".go", `Name:\s*"(freezeframe_\w+)"`)
	histograms := find(t, "internal", ".go", `HistogramOpts\{\s*Name:\s*"(\w+)"`)
	for _, file := range []string{"deploy/prometheus/alerts.yaml", "deploy/grafana/freezeframe.json", "docs/monitoring.md", "docs/runbook.md", "docs/reference/metrics.md"} {
		for name := range find(t, file, file, `(freezeframe_\w+)`) {
			if !declared[name] && !histograms[strings.TrimSuffix(strings.TrimSuffix(name, "_bucket"), "_count")] {
				t.Errorf("%s names %s, which no package declares", file, name)
			}
		}
	}
}

func TestEveryMetricIsDocumented(t *testing.T) {
	documented := find(t, "docs/reference/metrics.md", ".md", `(freezeframe_\w+)`)
	for name := range find(t, "internal", ".go", `Name:\s*"(freezeframe_\w+)"`) {
		if !documented[name] {
			t.Errorf("docs/reference/metrics.md lacks %s", name)
		}
	}
}

func TestTheRunbookHasEveryAlertAndNoOther(t *testing.T) {
	alerts := find(t, "deploy/prometheus/alerts.yaml", ".yaml", `alert: (\w+)`)
	maps.Copy(alerts, find(t, "deploy/helm/freezeframe/templates", ".yaml", `alert: (\w+)`))
	handled := find(t, "docs/runbook.md", ".md", "`(Freezeframe\\w+)`")
	if !maps.Equal(alerts, handled) {
		t.Errorf("the alerts are\n%v\nand the runbook has\n%v", slices.Sorted(maps.Keys(alerts)), slices.Sorted(maps.Keys(handled)))
	}
}

func TestEverySettingIsAFlag(t *testing.T) {
	flags := find(t, "cmd/freezeframe", ".go", `Var\(.*?, "([a-z-]+)"`)
	for name := range find(t, "deploy/systemd", ".env", `(?m)^FREEZEFRAME_(\w+)=`) {
		if flag := strings.ToLower(strings.ReplaceAll(name, "_", "-")); !flags[flag] {
			t.Errorf("there is no flag --%s", flag)
		}
	}
}

// A rate needs two samples. Four to a window is Prometheus's advice, so that a failed scrape does not reset an alert.
func TestAlertsHaveEnoughSamplesToFire(t *testing.T) {
	for interval := range find(t, "deploy/prometheus/scrape.yaml", ".yaml", `scrape_interval: (\w+)`) {
		for window := range find(t, "deploy/prometheus/alerts.yaml", ".yaml", `\[(\d+[smh])\]`) {
			every, _ := time.ParseDuration(interval)
			if width, _ := time.ParseDuration(window); every == 0 || width < 4*every {
				t.Errorf("a window of %s is too short for a scrape every %s", window, interval)
			}
		}
	}
}

func TestUnitsRestartAfterAnyExit(t *testing.T) {
	for _, unit := range []string{"deploy/systemd/freezeframe-node.service", "deploy/systemd/freezeframe-edge.service"} {
		got := find(t, unit, unit, `(?m)^((?:Restart|RestartPreventExitStatus|StartLimitIntervalSec)=.*)`)
		if len(got) != 2 || !got["Restart=always"] || !got["StartLimitIntervalSec=0"] {
			t.Errorf("%s has %v", unit, got)
		}
	}
}
