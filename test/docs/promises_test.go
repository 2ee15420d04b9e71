package docs_test

import (
	"io/fs"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func matchesIn(t *testing.T, path, pattern string) (found []string) {
	text, err := fs.ReadFile(repo, path)
	if err != nil {
		t.Fatal(err)
	}
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(string(text), -1) {
		found = append(found, match[1])
	}
	return slices.Sorted(slices.Values(found))
}

func TestEachPromiseHasItsChecks(t *testing.T) {
	promised, checked := matchesIn(t, "docs/promises.md", `\*\*(P\d+)\.\*\*`), matchesIn(t, "test/faults/COVERAGE.md", `\| (P\d+) \|`)
	if len(promised) == 0 || !slices.Equal(promised, checked) {
		t.Errorf("the promises are %v, and those with checks %v", promised, checked)
	}
}

func TestTheKnownIssuesAndThePromisesNameTestsThatExist(t *testing.T) {
	var tests []string
	err := fs.WalkDir(repo, ".", func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && slices.Contains([]string{"node_modules", "bin", ".git"}, entry.Name()):
			return fs.SkipDir
		case strings.HasSuffix(path, "_test.go"):
			tests = append(tests, matchesIn(t, path, `func (Test\w+)\(`)...)
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	for _, page := range []string{"docs/known-issues.md", "test/faults/COVERAGE.md"} {
		for _, name := range matchesIn(t, page, "`(Test\\w+)") {
			if !slices.Contains(tests, name) {
				t.Errorf("%s names %s, which does not exist", page, name)
			}
		}
	}
}
