// Package launchtest builds the program for the tests that run it.
package launchtest

import (
	"context"
	"fmt"
	"io/fs"
	"os/exec"
	"path/filepath"
)

// Root returns the module's folder. It must run inside it.
func Root(ctx context.Context) (string, error) {
	module, err := exec.CommandContext(ctx, "go", "env", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("find the module: %w", err)
	}
	return filepath.Dir(string(module)), nil
}

// Build makes dir/freezeframe with some flags of go build, and returns its path.
//
// go test repeats a cached result unless a file that the test read has changed, and it does not see what the
// compiler reads. So Build lists the source's folders itself. That counts only inside a test, not in TestMain.
func Build(ctx context.Context, dir string, flags ...string) (string, error) {
	root, err := Root(ctx)
	if err != nil {
		return "", err
	}
	for _, folder := range []string{"client", "cmd", "internal", "report", "wire"} {
		if err := filepath.WalkDir(filepath.Join(root, folder), func(_ string, _ fs.DirEntry, err error) error { return err }); err != nil {
			return "", err
		}
	}
	binary := filepath.Join(dir, "freezeframe")
	build := exec.CommandContext(ctx, "go", append(append([]string{"build", "-o", binary}, flags...), "./cmd/freezeframe")...)
	build.Dir = root
	if out, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("go build: %w\n%s", err, out)
	}
	return binary, nil
}
