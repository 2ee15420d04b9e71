package tally

import "time"

// NodeTime is where one node's time went. All but Syncing are sums over its threads.
type NodeTime struct {
	Name string `json:"name"`
	// Computing is CPU time in the node's own code, and Kernel that in the kernel: for sockets, files, pages and switching threads.
	Computing time.Duration `json:"computing_ns"`
	Kernel    time.Duration `json:"kernel_ns"`
	// Queued is the time for which its threads could have run, but had no core.
	Queued time.Duration `json:"queued_ns"`
	// Syncing is the time for which the log was writing a frame or waiting for its fsync.
	Syncing  time.Duration `json:"syncing_ns"`
	LogBytes float64       `json:"log_bytes"`
}

// Since returns what a node has used since an earlier reading.
func (t NodeTime) Since(name string, earlier NodeTime) NodeTime {
	return NodeTime{
		Name: name, Computing: t.Computing - earlier.Computing, Kernel: t.Kernel - earlier.Kernel,
		Queued: t.Queued - earlier.Queued, Syncing: t.Syncing - earlier.Syncing, LogBytes: t.LogBytes - earlier.LogBytes,
	}
}

func (t *NodeTime) print(line printer, over time.Duration) {
	mean := func(d time.Duration) float64 { return d.Seconds() / over.Seconds() }
	line(t.Name, "%.2f cores computing, %.2f in the kernel, %.2f threads waiting for a core; the log syncs %.0f%% of the time, %.1f MB/s",
		mean(t.Computing), mean(t.Kernel), mean(t.Queued), 100*mean(t.Syncing), t.LogBytes/1e6/over.Seconds())
}
