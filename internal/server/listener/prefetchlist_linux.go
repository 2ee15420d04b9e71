package listener

import (
	"crypto/tls"
	"reflect"

	"example.com/freezeframe/internal/lib/prefetch"
)

// recordBytes is how much of TLS's buffer a usual message fills.
const recordBytes = 256

// prefetch list is where the state lies that handling a connection's message reads. After a second's silence none of
// it is in the cache, and the loop would wait for each piece in turn. With the addresses in a flat table it
// fetches them all while the kernel receives.
type prefetchList struct {
	own [7]prefetch.Span
	tls [4]prefetch.Span
}

func (f *prefetchList) fetch() {
	for _, s := range &f.own {
		s.Fetch()
	}
	for _, s := range &f.tls {
		s.Fetch()
	}
}

func (f *prefetchList) traceOwn(c *conn) {
	f.own = [...]prefetch.Span{prefetch.Of(c), prefetch.Of(c.socket), prefetch.Of(detachedOf(c)), {}, {}, {}, {}}
	if first := c.first; first != nil {
		f.own[3], f.own[4] = prefetch.Of(first), prefetch.Of(first.layout)
		f.own[5], f.own[6] = first.stream.PrefetchList()
	}
}

// traceTLS finds the connection, its buffer, and its cipher inside a wrapper. It skips what another version of Go names otherwise.
func (f *prefetchList) traceTLS(c *conn) {
	f.tls = [len(f.tls)]prefetch.Span{}
	secure, ok := c.stream.(*tls.Conn)
	if !ok {
		return
	}
	f.tls[0] = prefetch.Of(secure)
	fields := reflect.ValueOf(secure).Elem()
	if buffer := field(field(fields, "rawInput"), "buf"); buffer.Kind() == reflect.Slice {
		f.tls[1] = prefetch.Span{From: buffer.Pointer(), To: buffer.Pointer() + recordBytes}
	}
	next := field(field(fields, "in"), "cipher")
	for i := 2; i < len(f.tls) && next.Kind() == reflect.Interface && next.Elem().Kind() == reflect.Pointer; i++ {
		pointer := next.Elem()
		f.tls[i] = prefetch.Span{From: pointer.Pointer(), To: pointer.Pointer() + pointer.Type().Elem().Size()}
		next = field(pointer.Elem(), "aead")
	}
}

func field(v reflect.Value, name string) reflect.Value {
	if v.Kind() != reflect.Struct {
		return reflect.Value{}
	}
	return v.FieldByName(name)
}
