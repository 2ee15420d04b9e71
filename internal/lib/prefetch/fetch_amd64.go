package prefetch

func fetch(from, to uintptr)
