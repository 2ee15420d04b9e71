package edge

import (
	"crypto/tls"
	"reflect"
	"unsafe"
)

// recordBytes is how much of TLS's buffer a usual message fills.
const recordBytes = 256

// footprint is where the state lies that handling a connection's message reads. After a second's silence none of
// it is in the cache, and the loop would wait for each piece in turn. With the addresses in a flat table it
// fetches them all while the kernel receives. They are never read through, so a stale one costs only time.
type footprint struct {
	own [7]span
	tls [4]span
}

type span struct{ from, to uintptr }

func spanOf[T any](p *T) span {
	if p == nil {
		return span{}
	}
	at := uintptr(unsafe.Pointer(p)) //nolint:gosec // only the address is used
	return span{at, at + unsafe.Sizeof(*p)}
}

func (s span) fetch() { prefetch(s.from, s.to) }

func (f *footprint) fetch() {
	for _, s := range &f.own {
		s.fetch()
	}
	for _, s := range &f.tls {
		s.fetch()
	}
}

func (f *footprint) traceOwn(c *conn) {
	f.own = [...]span{spanOf(c), spanOf(c.socket), spanOf(detachedOf(c)), {}, {}, {}, {}}
	if first := c.first; first != nil {
		f.own[3], f.own[4], f.own[5], f.own[6] = spanOf(first), spanOf(first.layout), spanOf(first.stream), spanOf(first.stream.Allowance())
	}
}

// traceTLS finds the connection, its buffer, and its cipher inside a wrapper. It skips what another version of Go names otherwise.
func (f *footprint) traceTLS(c *conn) {
	f.tls = [len(f.tls)]span{}
	secure, ok := c.stream.(*tls.Conn)
	if !ok {
		return
	}
	f.tls[0] = spanOf(secure)
	fields := reflect.ValueOf(secure).Elem()
	if buffer := field(field(fields, "rawInput"), "buf"); buffer.Kind() == reflect.Slice {
		f.tls[1] = span{buffer.Pointer(), buffer.Pointer() + recordBytes}
	}
	next := field(field(fields, "in"), "cipher")
	for i := 2; i < len(f.tls) && next.Kind() == reflect.Interface && next.Elem().Kind() == reflect.Pointer; i++ {
		pointer := next.Elem()
		f.tls[i] = span{pointer.Pointer(), pointer.Pointer() + pointer.Type().Elem().Size()}
		next = field(pointer.Elem(), "aead")
	}
}

func field(v reflect.Value, name string) reflect.Value {
	if v.Kind() != reflect.Struct {
		return reflect.Value{}
	}
	return v.FieldByName(name)
}
