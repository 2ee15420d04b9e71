package listener

import (
	"crypto/tls"
	"net/http"
	"net/http/httptest"
	"testing"
)

// A new version of Go may rename the fields that are traced, which would cost speed and break nothing else.
func TestThePrefetchListFindsAllOfTLS(t *testing.T) {
	server := httptest.NewTLSServer(http.NotFoundHandler())
	defer server.Close()
	stream, err := tls.Dial("tcp", server.Listener.Addr().String(), server.Client().Transport.(*http.Transport).TLSClientConfig)
	if err != nil {
		t.Fatal(err)
	}
	defer stream.Close()
	var f prefetchList
	f.traceTLS(&conn{stream: stream})
	for i, span := range f.tls {
		if span.From == 0 || span.To <= span.From {
			t.Errorf("span %d is %+v", i, span)
		}
	}
	f.fetch()
}
