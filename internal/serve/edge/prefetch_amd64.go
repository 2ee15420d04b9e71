package edge

// prefetch starts to bring a range of addresses into the cache. It is only a hint, so any range is safe.
func prefetch(from, to uintptr)
