// Package sorted merges sorted lists.
package sorted

// Merge merges b into a, whose memory it reuses, and returns the result. It neither changes nor keeps b.
// Where both have an item, add folds b's into a's. If add is nil, both are kept.
func Merge[T any](a, b []T, compare func(a, b *T) int, add func(to, from *T)) []T {
	if len(a) == 0 && len(b) > 0 {
		const spare = 8 // for the few that the next list adds, as a rule
		return append(make([]T, 0, len(b)+spare), b...)
	}
	if add != nil {
		b = addEqual(a, b, compare, add)
	}
	// From the back, so that a's own room serves.
	kept := len(a)
	a = append(a, b...)
	for j, to := len(b)-1, len(a)-1; j >= 0; to-- {
		if kept > 0 && compare(&a[kept-1], &b[j]) > 0 {
			kept--
			a[to] = a[kept]
		} else {
			a[to] = b[j]
			j--
		}
	}
	return a
}

// addEqual returns the items of b that a lacks.
func addEqual[T any](a, b []T, compare func(a, b *T) int, add func(to, from *T)) (missing []T) {
	for i, j := 0, 0; j < len(b); {
		order := 1
		if i < len(a) {
			order = compare(&a[i], &b[j])
		}
		switch {
		case order < 0:
			i++
		case order > 0:
			missing, j = append(missing, b[j]), j+1
		default:
			add(&a[i], &b[j])
			i, j = i+1, j+1
		}
	}
	return missing
}

// First is Merge that keeps only the first limit items.
func First[T any](a, b []T, limit int, compare func(a, b *T) int) []T {
	a = Merge(a, b, compare, nil)
	return a[:min(len(a), limit)]
}
