package presence

// Edges returns how many should be serving.
func (w *Watch) Edges() int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.edges
}

// Expect has a new cluster wait for as many edges as the one had that it was restored from.
func (w *Watch) Expect(edges int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.places = max(w.places, edges)
	w.recount(w.now())
}
