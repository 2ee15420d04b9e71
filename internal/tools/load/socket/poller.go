package socket

// Poller tells which connections have something to read. It is for one goroutine.
type Poller[T any] struct {
	system system
	owners []T // by descriptor
}

// NewPoller returns an empty poller, which the caller closes.
func NewPoller[T any]() (*Poller[T], error) {
	p := &Poller[T]{}
	return p, p.system.open()
}

// Add watches a connection for its owner.
func (p *Poller[T]) Add(c *Conn, owner T) error {
	if short := c.raw.fd + 1 - len(p.owners); short > 0 {
		p.owners = append(p.owners, make([]T, short)...)
	}
	p.owners[c.raw.fd] = owner
	return p.system.add(c.raw.fd)
}

// Drop stops watching a connection, and closes it.
func (p *Poller[T]) Drop(c *Conn) {
	var nobody T
	p.owners[c.raw.fd] = nobody
	p.system.remove(c.raw.fd)
	c.Close()
}

// Poll visits the owner of each readable connection, without waiting. A visit may drop its own connection only.
func (p *Poller[T]) Poll(visit func(owner T)) error {
	return p.system.poll(func(fd int) { visit(p.owners[fd]) })
}

// Close frees the poller. It leaves the connections open.
func (p *Poller[T]) Close() { p.system.close() }
