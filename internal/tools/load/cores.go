package load

import (
	"context"
	"fmt"
	"os/exec"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
)

// setCoresAside moves this process, and so all that it starts, off the first few of its cores.
// It returns a command that runs another on those.
func setCoresAside(ctx context.Context, count int) (prefix []string, err error) {
	self, err := procfs.Self()
	if err != nil {
		return nil, fmt.Errorf("holding the nodes to some cores needs Linux: %w", err)
	}
	status, err := self.NewStatus()
	if err != nil {
		return nil, err
	}
	var cores []string
	for _, core := range status.CpusAllowedList {
		cores = append(cores, strconv.FormatUint(core, 10))
	}
	if count >= len(cores) {
		return nil, fmt.Errorf("%d cores for the nodes leave none of this process's %d for the load", count, len(cores))
	}
	move := exec.CommandContext(ctx, "taskset", "--all-tasks", "--pid", "--cpu-list", strings.Join(cores[count:], ","), strconv.Itoa(self.PID))
	if out, err := move.CombinedOutput(); err != nil {
		return nil, fmt.Errorf("moving the load off the nodes' cores: %w: %s", err, out)
	}
	return []string{"taskset", "--cpu-list", strings.Join(cores[:count], ",")}, nil
}
