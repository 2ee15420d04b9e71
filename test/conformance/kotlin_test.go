//go:build conformance && kotlin

// These tests are the Kotlin client's own, and kotlin/check runs them.

package conformance_test

import (
	"context"
	"encoding/pem"
	"io"
	"log"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/freezeframe/internal/apiclient"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/storage/recording"
	"example.com/freezeframe/internal/tools/launch"
	"example.com/freezeframe/report"
	"example.com/freezeframe/wire"
)

func absolute(t *testing.T, name string) string {
	path, err := filepath.Abs(filepath.Join(root, name))
	check(t, err)
	return path
}

func cluster(t *testing.T, config launch.Config) (*launch.Cluster, *apiclient.Client) {
	t.Parallel()
	config.Binary, config.Dir = absolute(t, "bin/freezeframe"), filepath.Join(t.TempDir(), "data")
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	c, err := launch.Start(ctx, config)
	check(t, err)
	t.Cleanup(c.Stop)
	api, err := c.Client()
	check(t, err)
	return c, api
}

// insist repeats a call until it succeeds, as a cluster may refuse it for now.
func insist(t *testing.T, call func(context.Context) error) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	eventually(t, "the cluster's answer", func() bool {
		err := call(ctx)
		if err != nil {
			t.Log(err)
		}
		return err == nil
	})
}

// stored returns what a cluster holds of a session, by seq.
func stored(t *testing.T, api *apiclient.Client, room, session string) (reports []report.Report) {
	insist(t, func(ctx context.Context) error {
		reports = nil
		export, err := api.Export(ctx, room, clock.Instant(time.Now().UnixMilli()).Widen(1_200_000, 60_000))
		if err != nil {
			return err
		}
		defer export.Close()
		return recording.Read("the export", export, func(line *recording.Line) error {
			if line.IsReport && line.Session.ID == session {
				reports = append(reports, line.Report)
			}
			return nil
		})
	})
	slices.SortFunc(reports, func(a, b report.Report) int { return int(a.Seq - b.Seq) })
	return reports
}

func blocksOfThePage(t *testing.T, language string) (blocks []string) {
	page, err := os.ReadFile(root + "/docs/android.md")
	check(t, err)
	for _, match := range regexp.MustCompile("(?s)```"+language+"\n(.*?)```").FindAllStringSubmatch(string(page), -1) {
		blocks = append(blocks, match[1])
	}
	return blocks
}

func TestTheCommandsOfTheAndroidPageLeadToAVerdict(t *testing.T) {
	// The first block builds, as kotlin/check has done, and starts a cluster like this one.
	c, api := cluster(t, launch.Config{Nodes: 3})
	shell := command(t, "bash", "-euo", "pipefail", "-c", blocksOfThePage(t, "sh")[1])
	shell.Dir = filepath.Dir(c.Dir)
	for _, name := range []string{"bin", "kotlin", "testdata"} {
		check(t, os.Symlink(absolute(t, name), filepath.Join(shell.Dir, name)))
	}
	output, err := shell.Output()
	t.Logf("%s", output)
	check(t, err)
	if want := strings.TrimSpace(blocksOfThePage(t, "text")[0]); !strings.Contains(string(output), want) {
		t.Errorf("the verdict is not %q", want)
	}
	compare(t, "chromium-sender", stored(t, api, "8798", "sender"))
	compare(t, "chromium-viewer", stored(t, api, "8798", "viewer"))
}

func TestThePagesCodeIsWhatIsCompiled(t *testing.T) {
	source, err := os.ReadFile(root + "/kotlin/test/CallMonitor.kt")
	check(t, err)
	if !strings.Contains(string(source), blocksOfThePage(t, "kotlin")[0]) {
		t.Error("the code of docs/android.md differs from kotlin/test/CallMonitor.kt")
	}
}

func TestASessionOverTLSOutlivesItsNode(t *testing.T) {
	c, api := cluster(t, launch.Config{Nodes: 3, TLS: true})
	var tokens []string
	sessions := []report.Session{{ID: "s-1", Participant: "u-2", JoinedAt: time.Now().UnixMilli()}}
	insist(t, func(ctx context.Context) (err error) {
		tokens, err = api.Register(ctx, "7731", sessions)
		return err
	})
	d := deliver(t, roomy, tokens[0], c.NodeURLs()[:1], "CA_FILE="+c.CAFile)
	eventually(t, "a saved report with a time exchange", func() bool {
		return slices.ContainsFunc(stored(t, api, "7731", "s-1"), func(r report.Report) bool { return len(r.Clock) > 0 })
	})
	c.Kill(0)
	eventually(t, "three failures", func() bool { return len(d.said("problem network")) >= 3 })
	check(t, c.Restart(0))
	counts, reports := d.close(), stored(t, api, "7731", "s-1")
	if counts.saved != counts.made || len(reports) != int(counts.made) || reports[counts.made-1].Last != report.True {
		t.Errorf("the client counts %+v, and the cluster holds %+v", counts, reports)
	}
}

func TestABadCertificateGetsNoToken(t *testing.T) {
	s := (&server{}).start(t)
	secure := httptest.NewUnstartedServer(s)
	secure.Config.ErrorLog = log.New(io.Discard, "", 0)
	secure.StartTLS()
	t.Cleanup(secure.Close)
	urls, caFile := []string{secure.URL}, filepath.Join(t.TempDir(), "ca.pem")
	check(t, os.WriteFile(caFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: secure.Certificate().Raw}), 0o600))
	// The certificate is for 127.0.0.1, and not for localhost.
	misnamed := deliver(t, roomy, "misnamed", []string{strings.Replace(urls[0], "127.0.0.1", "localhost", 1)}, "CA_FILE="+caFile)
	untrusted := deliver(t, roomy, "untrusted", urls)
	for _, d := range []*driver{misnamed, untrusted} {
		eventually(t, "a failed handshake", func() bool { return strings.Contains(strings.Join(d.said("problem"), ""), "SSLHandshake") })
	}
	s.with(func() {
		if len(s.dials) > 0 {
			t.Errorf("the server got requests, and the Hellos %v", s.hellos)
		}
	})
	endWhole(s, deliver(t, roomy, "trusted", urls, "CA_FILE="+caFile))
}

func TestEveryAddressOfANameIsDialled(t *testing.T) {
	s, hosts := (&server{}).start(t), filepath.Join(t.TempDir(), "hosts")
	// The server listens only on the second.
	check(t, os.WriteFile(hosts, []byte("127.0.0.2 reports.test\n127.0.0.1 reports.test\n"), 0o600))
	url := strings.Replace(s.urls[0], "127.0.0.1", "reports.test", 1)
	d := deliver(t, roomy, "first", []string{url}, "JAVA_TOOL_OPTIONS=-Djdk.net.hosts.file="+hosts)
	s.untilSeen(1)
	endWhole(s, d)
}

// Each try lasts only a minute, so one for each connection would leave them for the rest of a call.
func TestStoredReportsAreTriedAgainOnTheSameConnection(t *testing.T) {
	s, dir := (&server{}).start(t), t.TempDir()
	d := deliver(t, roomy, "first", s.urls, "UNSENT_DIR="+dir)
	s.untilSeen(3)
	check(t, os.WriteFile(filepath.Join(dir, "damaged.unsent1"), []byte("no gzip"), 0o600))
	d.await("problem stored dropped the stored reports in damaged")
	endWhole(s, d)
}

func TestReportsOutliveAnAppThatIsKilledInTheBackground(t *testing.T) {
	s, dir := (&server{forgetful: true}).start(t), t.TempDir()
	killed := deliver(t, roomy, "earlier", s.urls, "UNSENT_DIR="+dir)
	killed.do("hide")
	// A report is stored just after it is sent, so the fourth shows that three are on the disk.
	s.untilHidden(4)
	killed.kill()
	check(t, os.WriteFile(filepath.Join(dir, "damaged.unsent1"), []byte("no gzip"), 0o600))
	// The kill leaves this behind if it comes during a write.
	check(t, os.WriteFile(filepath.Join(dir, "unsent.draft"), []byte("cut short"), 0o600))
	check(t, os.WriteFile(filepath.Join(dir, "the app's own"), nil, 0o600))
	s.with(func() { s.forgetful = false })

	other := (&server{}).listen(t)
	next := deliver(t, roomy, "next", other.urls, "UNSENT_DIR="+dir)
	s.until("the stored reports", func() bool { return s.saved[0] && s.saved[1] && s.saved[2] })
	next.await("problem stored dropped the stored reports in damaged")
	eventually(t, "the files to go", func() bool {
		files, err := os.ReadDir(dir)
		return err == nil && len(files) == 1 && files[0].Name() == "the app's own"
	})
	s.with(func() {
		if slices.ContainsFunc(s.hellos, func(h hello) bool { return h.token != "earlier" }) {
			t.Errorf("the stored reports came with another session's token: %v", s.hellos)
		}
	})
	endWhole(other, next)
}

func TestStoredReportsWhoseTokenHasExpiredAreSecondedByTheNextSession(t *testing.T) {
	s, dir := (&server{forgetful: true}).start(t), t.TempDir()
	killed := deliver(t, roomy, "earlier", s.urls, "UNSENT_DIR="+dir)
	killed.do("hide")
	s.untilHidden(4)
	killed.kill()
	expired := &wire.Frame{Kind: wire.Refusal, Action: wire.Stop, Code: "unauthorized"}
	s.with(func() { s.refuse = func(hello) *wire.Frame { return expired } })

	// The next session's first token has expired too. This server can save only one session, so it refuses the pair as well.
	other := (&server{refuse: refuseIf(expired, func(h hello) bool { return h.token != "renewed" })}).listen(t)
	next := deliver(t, roomy, "next", other.urls, "UNSENT_DIR="+dir)
	other.until("the pair of tokens", func() bool {
		return slices.ContainsFunc(other.hellos, func(h hello) bool { return h.token == "earlier.renewed" })
	})
	next.await("problem stored dropped the stored reports")
	next.kill()
	s.with(func() {
		if slices.ContainsFunc(s.hellos, func(h hello) bool { return h.token != "earlier" }) {
			t.Errorf("the next session's token went to the stored addresses: %v", s.hellos)
		}
	})
}
