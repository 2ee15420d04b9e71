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
	"sync"

	"example.com/freezeframe/internal/tools/launch/launchtest"
	"example.com/freezeframe/test/faults/record"
)

// No diagnose can be told that other rooms are out of reach. So for a verdict of an earlier release that says so,
// the search of gapExplains is built from that release's own source, which the repository's history has.
var commitOfRules = map[int]string{6: "696cfdd0", 7: "7474c04a"}

//go:embed testdata/gaps_earlier.go
var earlierOracle []byte

// earlierOracles has, by rules.Version, what builds one when it is first needed, and returns its path.
func earlierOracles(dir string) map[int]func() (string, error) {
	builders := map[int]func() (string, error){}
	for version, commit := range commitOfRules {
		builders[version] = sync.OnceValues(func() (string, error) { return buildOracle(dir, commit) })
	}
	return builders
}

func buildOracle(dir, commit string) (string, error) {
	root, err := launchtest.Root(context.Background())
	if err != nil {
		return "", err
	}
	source, err := os.MkdirTemp(dir, "source-")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(source)
	if err := os.WriteFile(filepath.Join(source, "main.go"), earlierOracle, 0o600); err != nil {
		return "", err
	}
	binary, err := filepath.Abs(filepath.Join(dir, "gaps-of-"+commit))
	if err != nil {
		return "", err
	}
	for _, step := range [][]string{
		{"git", "--git-dir", filepath.Join(root, ".git"), "archive", "--output", "source.tar", commit},
		{"tar", "xf", "source.tar"},
		{"go", "build", "-trimpath", "-buildvcs=false", "-o", binary, "main.go"},
	} {
		command := exec.Command(step[0], step[1:]...)
		command.Dir = source
		if out, err := command.CombinedOutput(); err != nil {
			return "", fmt.Errorf("build the oracle for %s: %w: %s", commit, err, out)
		}
	}
	return binary, nil
}

// gapExplainsUnderItsRules is gapExplains for a verdict of either release. All that the verdict reads must have been acknowledged before it.
func (c *checker) gapExplainsUnderItsRules(r *room, e *record.Event) bool {
	if c.binaryOf(e) == c.Binary {
		return c.gapExplains(r, e)
	}
	c.Counts["verdicts of an earlier release that only a gap can explain"]++
	digests, err := c.earlierDigests(r, e.Question, e.Verdict.RulesVersion)
	if err != nil {
		c.oracleErr = err
	}
	return slices.Contains(digests, e.Verdict.Digest)
}

// earlierDigests returns one for each round in which the gap can have begun.
func (c *checker) earlierDigests(r *room, q record.Question, rules int) ([]string, error) {
	binary, err := c.oracles[rules]()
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
		return nil, fmt.Errorf("the oracle for rules %d: %w: %s", rules, err, &complaint)
	}
	return strings.Fields(string(out)), nil
}
