package check

import (
	"bytes"
	"context"
	_ "embed"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"example.com/freezeframe/internal/tools/launch/launchtest"
	"example.com/freezeframe/test/faults/record"
)

// No diagnose can be told that other rooms are out of reach. So for a verdict of release 4.0.0 that says so,
// the search of gapExplains is built from that release's own source, which the repository's history has.
const (
	commitOfRelease4 = "696cfdd0"
	rulesOfRelease4  = 6
)

//go:embed testdata/gaps_release4.go
var release4Oracle []byte

func buildRelease4Oracle(dir string) (string, error) {
	root, err := launchtest.Root(context.Background())
	if err != nil {
		return "", err
	}
	source, err := os.MkdirTemp(dir, "release4-")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(source)
	if err := os.WriteFile(filepath.Join(source, "main.go"), release4Oracle, 0o600); err != nil {
		return "", err
	}
	binary, err := filepath.Abs(filepath.Join(dir, "gaps-of-release4"))
	if err != nil {
		return "", err
	}
	for _, step := range [][]string{
		{"git", "--git-dir", filepath.Join(root, ".git"), "archive", "--output", "source.tar", commitOfRelease4},
		{"tar", "xf", "source.tar"},
		{"go", "build", "-trimpath", "-buildvcs=false", "-o", binary, "main.go"},
	} {
		command := exec.Command(step[0], step[1:]...)
		command.Dir = source
		if out, err := command.CombinedOutput(); err != nil {
			return "", fmt.Errorf("build the oracle for release 4.0.0: %w: %s", err, out)
		}
	}
	return binary, nil
}

// gapExplainsUnderItsRules is gapExplains for a verdict of either release. All that the verdict reads must have been acknowledged before it.
func (c *checker) gapExplainsUnderItsRules(r *room, e *record.Event) bool {
	if c.binaryOf(e) == c.Binary {
		return c.gapExplains(r, e)
	}
	c.Counts["verdicts of release 4.0.0 that only a gap can explain"]++
	digests, err := c.digestsOfRelease4(r, e.Question)
	if err != nil {
		c.oracleErr = err
	}
	return slices.Contains(digests, e.Verdict.Digest)
}

// digestsOfRelease4 returns one for each round in which the gap can have begun.
func (c *checker) digestsOfRelease4(r *room, q record.Question) ([]string, error) {
	binary, err := c.release4()
	if err != nil {
		return nil, err
	}
	var lines, complaint bytes.Buffer
	if err := r.write(&lines, true); err != nil {
		return nil, err
	}
	command := exec.Command(binary, q.Room, q.Participant, fmt.Sprint(q.From), fmt.Sprint(q.To))
	command.Stdin, command.Stderr = &lines, &complaint
	out, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("the oracle for release 4.0.0: %w: %s", err, &complaint)
	}
	return strings.Fields(string(out)), nil
}
