package cluster_test

import (
	"archive/zip"
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/google/go-cmp/cmp"

	"example.com/freezeframe/internal/apiclient"
	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/tools/launch"
	"example.com/freezeframe/report"
)

var releaseBinary = flag.String("release-binary", "", "the `path` of a release's binary, with which to write that release's fixture")

// releases has a folder for each release: a node's directory, a backup, and what the node then served.
// Its cluster.zip is described in upgrade_cluster_test.go.
const releases = "testdata/releases"

// A fixture's rooms have three lanes. One was sealed into history, and the other is only in the log.
// In each, the straggler's last report has no exchanges and follows a hole, so it waits for a neighbour.
const (
	fixturePeople = 10
	straggler     = 5
	holeAt        = 65
	waitingSeq    = 68
)

var fixtureFlags = []string{"--shards=3", "--lane-size=4", "--lateness=5s", "--seal-every=1h"}

// served is what a release answered about one room.
type served struct {
	Room      string   `json:"room"`
	Opened    int64    `json:"opened"`
	Late      int      `json:"late"`
	IssuedID  string   `json:"issued_id"`
	Issued    string   `json:"issued"`
	Recording []string `json:"recording"`
}

// emptied returns a cluster whose nodes are stopped and have no directories. They start again with a release's binary, and nothing expires in them.
func emptied(t *testing.T, release string, nodes int) *cluster {
	t.Helper()
	c := resume(t, launch.Config{Binary: binary(), Dir: t.TempDir(), Nodes: nodes, NodeFlags: []string{"--retention=36500d"}})
	for i := range c.Nodes {
		c.Kill(i)
		check(t, os.RemoveAll(c.Nodes[i].Dir))
		c.Nodes[i].Command[0] = release
	}
	return c
}

// fixtureNode runs a node alone, after prepare has filled its empty directory. Its peer address is its name,
// so all fixtures use one that needs no fixed port.
func fixtureNode(t *testing.T, release string, prepare func(dir string), flags ...string) *cluster {
	t.Helper()
	c := emptied(t, release, 1)
	node := &c.Nodes[0]
	prepare(node.Dir)
	forgetGateways(t, node.Dir)
	node.Command = slices.DeleteFunc(node.Command, func(arg string) bool { return strings.HasPrefix(arg, "--peer") })
	node.Command = append(node.Command, "--peer-address=fixture.invalid:7700", "--peer-listen="+node.Peer)
	node.Command = append(node.Command, flags...)
	_, empty := os.Stat(node.Dir)
	check(t, c.Restart(0))
	if empty != nil {
		c.foundAs(release)
	}
	c.restart()
	return c
}

// forgetGateways is for a fixture's directory, whose nodes now have other public ports. They would be awaited as edges that have crashed.
func forgetGateways(t *testing.T, dir string) {
	check(t, os.RemoveAll(filepath.Join(dir, "edges.hung")))
}

// foundAs founds a cluster of empty nodes that run a release's binary. A release before 4.0.0 has no init, and its nodes found one by themselves.
func (c *cluster) foundAs(release string) {
	if exec.CommandContext(c.t.Context(), release, "init", "--help").Run() == nil {
		eventually(c.t, "a cluster", func() error { return c.initAt(0) })
	}
}

func (r *room) unanchored(seq int) report.Report {
	made := r.report(straggler, seq)
	made.Clock = nil
	return made
}

// lines returns the recording in order, without the marks of its start and end, which release 1.0.0 does not write.
func (r *room) lines() []string {
	text := r.recording()
	for _, mark := range []string{`,"export":"start"`, `,"export":"end"`} {
		if *releaseBinary == "" && strings.Count(text, mark) != 1 {
			r.t.Errorf("the recording has %s %d times", mark, strings.Count(text, mark))
		}
		text = strings.Replace(text, mark, "", 1)
	}
	return slices.Sorted(strings.Lines(text))
}

// issue calls a route of issued verdicts, for which apiclient has no method.
func (r *room) issue(method, rest string) (body []byte) {
	r.t.Helper()
	eventually(r.t, "an issued verdict", func() error {
		request, err := http.NewRequestWithContext(r.t.Context(), method, r.Nodes[0].URL+apiclient.RoomPath(r.id)+"/issued"+rest, nil)
		check(r.t, err)
		request.Header.Set("Authorization", "Bearer "+r.AgentKey)
		answer, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		defer answer.Body.Close()
		body, err = io.ReadAll(answer.Body)
		if err == nil && answer.StatusCode != http.StatusOK {
			return fmt.Errorf("%s: %s", answer.Status, body)
		}
		return err
	})
	return body
}

// play leaves a room with late reports, a waiting report and an issued verdict.
func (c *cluster) play(id string) served {
	r := c.openRoom(id, fixturePeople)
	for i := range r.tokens {
		switch i {
		case anna:
			r.send(i, 0, freezeAt)
		case straggler:
			r.send(i, 0, holeAt)
		default:
			r.send(i, 0, roomSeconds)
		}
	}
	insist(c.t, func(ctx context.Context) (apiclient.Ack, error) {
		return c.Report(ctx, r.tokens[straggler], []report.Report{r.unanchored(waitingSeq)})
	})
	r.final()
	r.send(anna, freezeAt, roomSeconds)

	query := apiclient.SpanQuery(r.span())
	query.Set("participant", person(anna))
	var issued struct {
		ID string `json:"id"`
	}
	check(c.t, json.Unmarshal(r.issue(http.MethodPost, "?"+query.Encode()), &issued))
	return served{
		Room: id, Opened: r.opened, Late: r.verdictAt(c.Client).Late, Recording: r.lines(),
		IssuedID: issued.ID, Issued: string(r.issue(http.MethodGet, "/"+issued.ID)),
	}
}

func (c *cluster) backup() []byte {
	return insist(c.t, func(ctx context.Context) ([]byte, error) {
		body, err := c.Backup(ctx)
		if err != nil {
			return nil, err
		}
		defer body.Close()
		return io.ReadAll(body)
	})
}

func zipped(t *testing.T, add func(*zip.Writer) error) []byte {
	var archive bytes.Buffer
	w := zip.NewWriter(&archive)
	check(t, add(w))
	check(t, w.Close())
	return archive.Bytes()
}

func TestWriteAReleasesFixture(t *testing.T) {
	if *releaseBinary == "" {
		t.Skip("needs -release-binary")
	}
	c := fixtureNode(t, *releaseBinary, func(string) {}, fixtureFlags...)
	rooms := []served{c.play("sealed")}
	c.backup() // seals
	rooms = append(rooms, c.play("logged"))
	c.Kill(0)
	data := zipped(t, func(w *zip.Writer) error { return w.AddFS(os.DirFS(c.Nodes[0].Dir)) })
	c.restart(0)
	answers := zipped(t, func(w *zip.Writer) error {
		member, err := w.Create("served.json")
		if err != nil {
			return err
		}
		return json.MarshalWrite(member, rooms, jsontext.Multiline(true))
	})
	dir := fixtureDir(t)
	for name, content := range map[string][]byte{"node.zip": data, "backup.zip": c.backup(), "served.zip": answers} {
		check(t, os.WriteFile(filepath.Join(dir, name), content, 0o644))
	}
}

// fixtureDir makes the folder of the release whose fixture is being written.
func fixtureDir(t *testing.T) string {
	version, err := exec.CommandContext(t.Context(), *releaseBinary, "version").Output()
	check(t, err)
	dir := filepath.Join(releases, strings.Fields(string(version))[2])
	check(t, os.MkdirAll(dir, 0o755))
	return dir
}

func unzip(t *testing.T, path, dir string) {
	archive, err := zip.OpenReader(path)
	check(t, err)
	defer archive.Close()
	check(t, os.CopyFS(dir, archive))
}

func TestDataOfEveryReleaseOpensWhole(t *testing.T) {
	t.Parallel()
	fixtures, err := os.ReadDir(releases)
	if len(fixtures) == 0 {
		t.Fatalf("no fixtures: %v", err)
	}
	for _, fixture := range fixtures {
		dir, err := filepath.Abs(filepath.Join(releases, fixture.Name()))
		check(t, err)
		t.Run(fixture.Name()+"/directory", func(t *testing.T) {
			t.Parallel()
			fixtureNode(t, binary(), func(into string) { unzip(t, filepath.Join(dir, "node.zip"), into) }).expectServed(dir)
		})
		t.Run(fixture.Name()+"/upgraded", func(t *testing.T) {
			t.Parallel()
			c := fixtureNode(t, binary(), func(into string) { unzip(t, filepath.Join(dir, "node.zip"), into) })
			c.awaitLatestVersion()
			c.Kill(0)
			c.restart(0)
			c.expectServed(dir)
		})
		t.Run(fixture.Name()+"/archived", func(t *testing.T) {
			t.Parallel()
			archive := t.TempDir()
			c := fixtureNode(t, binary(), func(into string) { unzip(t, filepath.Join(dir, "node.zip"), into) },
				"--archive=file://"+archive, "--keep-local=0s", "--seal-every=1s")
			c.awaitArchived(archive)
			c.expectServed(dir)
		})
		t.Run(fixture.Name()+"/backup", func(t *testing.T) {
			start(t, launch.Config{Nodes: 1, NodeFlags: []string{"--retention=36500d"}, Restore: apiclient.Restore{Backup: filepath.Join(dir, "backup.zip"), As: "replacement"}}).expectServed(dir)
		})
	}
}

func (c *cluster) awaitArchived(archive string) {
	eventually(c.t, "the blocks to leave the disks", func() error {
		packs, _ := filepath.Glob(filepath.Join(archive, "*", "*", "*.pack"))
		if left, _ := filepath.Glob(filepath.Join(c.Dir, "node*", "shards", "*", "*", "segment-*")); len(packs) == 0 || len(left) > 0 {
			return fmt.Errorf("the archive has %v, and the disks %v", packs, left)
		}
		return nil
	})
}

func (c *cluster) awaitLatestVersion() { c.awaitVersion(placement.LatestClusterVersion) }

func (c *cluster) awaitVersion(version int) {
	operator := apiclient.New(apiclient.Config{URLs: c.NodeURLs(), OperatorKey: c.OperatorKey})
	defer operator.Close()
	eventually(c.t, "the cluster's version to rise", func() error {
		answer, err := operator.Operate(c.t.Context(), http.MethodGet, "/v1/status", nil)
		var status struct {
			Version int `json:"cluster_version"`
		}
		if err == nil && (json.Unmarshal(answer, &status) != nil || status.Version != version) {
			return fmt.Errorf("the status is %s", answer)
		}
		return err
	})
}

func (c *cluster) expectServed(fixture string) {
	scratch := c.t.TempDir()
	unzip(c.t.(*testing.T), filepath.Join(fixture, "served.zip"), scratch)
	text, err := os.ReadFile(filepath.Join(scratch, "served.json"))
	check(c.t, err)
	var rooms []served
	check(c.t, json.Unmarshal(text, &rooms))
	c.expectRooms(filepath.Base(fixture), rooms)
}

func (c *cluster) expectRooms(release string, rooms []served) {
	t := c.t
	if len(rooms) == 0 {
		t.Fatal("the fixture has no rooms")
	}
	for _, want := range rooms {
		r := &room{cluster: c, id: want.Room, opened: want.Opened}
		if diff := cmp.Diff(want.Recording, r.lines()); diff != "" {
			t.Errorf("the recording of %s differs:\n%s", r.id, diff)
		}
		if got := string(r.issue(http.MethodGet, "/"+want.IssuedID)); got != want.Issued {
			t.Errorf("the issued verdict is now %s", got)
		}
		// A final binds only the rules that gave it. Under newer ones, a verdict that reads other rooms first waits for its relay's watermark.
		eventually(t, "the relay's watermark", func() error {
			mayWait := release != "v4.0.0" && release != "v5.0.0"
			if v := r.verdictAt(r.Client); mayWait && v.Status == verdict.Provisional && strings.Contains(v.Sentence, "from other rooms") {
				return errors.New(v.Sentence)
			}
			return nil
		})
		v := r.expectAsDiagnosed()
		if v.Status != verdict.Revised || v.Late != want.Late || v.Culprit != person(anna) {
			t.Errorf("%s had %d late reports and blamed Anna, and now: %+v", r.id, want.Late, v)
		}

		// The room takes reports as before: it knows the ones that it has, and the waiting one gets its neighbour.
		r = c.openRoomAt(want.Room, fixturePeople, want.Opened)
		r.sendNew(straggler, 0, waitingSeq, waitingSeq-holeAt)
		if after := r.expectAsDiagnosed(); after.Coverage.Reports != v.Coverage.Reports+waitingSeq-holeAt {
			t.Errorf("coverage went from %+v to %+v", v.Coverage, after.Coverage)
		}
	}
}

// expectAsDiagnosed compares with the rules of today, since a later release may judge otherwise.
func (r *room) expectAsDiagnosed() *verdict.Verdict {
	r.t.Helper()
	got, want := r.verdictAt(r.Client), r.diagnose()
	if got.Digest != want.Digest || got.Coverage.Reports != want.Coverage.Reports {
		r.t.Errorf("the node says\n%+v\nand diagnose\n%+v", got, want)
	}
	return got
}
