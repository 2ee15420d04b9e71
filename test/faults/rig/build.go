package rig

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// Patch replaces some text in a source file, for one build only. It adds Appendix at the file's end.
type Patch struct{ File, Old, New, Appendix string }

// Build makes dir/freezeframe with the fault hooks and the patches, and returns its path. It must run inside the module.
func Build(ctx context.Context, dir string, patches ...Patch) (string, error) {
	module, err := exec.CommandContext(ctx, "go", "env", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("find the module: %w", err)
	}
	root, replaced := filepath.Dir(string(module)), map[string]string{}
	for i, p := range patches {
		source, patched := filepath.Join(root, p.File), filepath.Join(dir, fmt.Sprintf("patch-%d.go.txt", i))
		text, err := os.ReadFile(source)
		if err != nil {
			return "", err
		}
		if n := strings.Count(string(text), p.Old); n != 1 {
			return "", fmt.Errorf("%s holds %q %d times, not once: the patch is out of date", p.File, p.Old, n)
		}
		if err := os.WriteFile(patched, []byte(strings.Replace(string(text), p.Old, p.New, 1)+p.Appendix), 0o600); err != nil {
			return "", err
		}
		replaced[source] = patched
	}
	binary, overlay := filepath.Join(dir, "freezeframe"), filepath.Join(dir, "overlay.json")
	if err := writeJSON(overlay, map[string]any{"Replace": replaced}); err != nil {
		return "", err
	}
	build := exec.CommandContext(ctx, "go", "build", "-tags", "faults", "-overlay", overlay, "-o", binary, "./cmd/freezeframe")
	build.Dir = root
	if out, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("go build: %w\n%s", err, out)
	}
	return binary, nil
}

// writeJSON replaces a file in one step, as a process may be reading it.
func writeJSON(path string, value any) error {
	text, err := json.Marshal(value)
	if err != nil {
		return err
	}
	if err := os.WriteFile(path+".new", text, 0o600); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}
