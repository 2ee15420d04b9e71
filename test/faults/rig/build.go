package rig

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"example.com/freezeframe/internal/tools/launch/launchtest"
)

// Patch replaces some text in a source file, for one build only. It adds Appendix at the file's end, and any Import.
type Patch struct{ File, Old, New, Appendix, Import string }

// ApplyHook lets Conditions slow the applying of the log, which the product has no hook for.
var ApplyHook = Patch{
	File: "internal/cluster/multiraft/apply.go", Old: "g.begin(e.GetIndex())", New: "hook.BeforeApply()\ng.begin(e.GetIndex())",
	Import: "example.com/freezeframe/test/faults/hook",
}

// BriefAssignments makes a room forget within 20 s, in place of an hour, that it sent a session to a lane.
// Until then an erasure visits that lane anyway, so without this no run would show whether it finds a name in the lanes at rest.
var BriefAssignments = Patch{File: "internal/cluster/shard/retire.go", Old: "assignmentLife = 30 * 60_000", New: "assignmentLife = 10_000"}

// SmallPanelFrom lies between the audiences of the workload's two sizes of keynote.
const SmallPanelFrom = 2000

// SmallPanel gives the larger ones a panel, and lanes for it.
var SmallPanel = Patch{File: "internal/lane/panel/panel.go", Old: "From = 65_536", New: fmt.Sprint("From = ", SmallPanelFrom)}

// Build makes dir/freezeframe with the fault hooks and the patches, and returns its path. It must run inside the module.
func Build(ctx context.Context, dir string, patches ...Patch) (string, error) {
	root, err := launchtest.Root(ctx)
	if err != nil {
		return "", err
	}
	replaced := map[string]string{}
	for i, p := range patches {
		source, patched := filepath.Join(root, p.File), filepath.Join(dir, fmt.Sprintf("patch-%d.go.txt", i))
		text, err := os.ReadFile(source)
		if err != nil {
			return "", err
		}
		if n := strings.Count(string(text), p.Old); n != 1 {
			return "", fmt.Errorf("%s holds %q %d times, not once: the patch is out of date", p.File, p.Old, n)
		}
		if p.Import != "" {
			text = bytes.Replace(text, []byte("import ("), fmt.Appendf(nil, "import (%q;", p.Import), 1)
		}
		if err := os.WriteFile(patched, []byte(strings.Replace(string(text), p.Old, p.New, 1)+p.Appendix), 0o600); err != nil {
			return "", err
		}
		replaced[source] = patched
	}
	overlay := filepath.Join(dir, "overlay.json")
	if err := writeJSON(overlay, map[string]any{"Replace": replaced}); err != nil {
		return "", err
	}
	return launchtest.Build(ctx, dir, "-tags", "faults", "-overlay", overlay)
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
