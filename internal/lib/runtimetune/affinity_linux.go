package runtimetune

import "golang.org/x/sys/unix"

// allowedCores is the size of the process's affinity mask, or 0 if that is unknown.
func allowedCores() int {
	var mask unix.CPUSet
	_ = unix.SchedGetaffinity(0, &mask)
	return mask.Count()
}
