package gateway

import (
	"slices"
	"testing"
)

func TestOriginsLoseTheirDefaultPort(t *testing.T) {
	got := asBrowsersSend([]string{"https://a.example:443", "http://a.example:80", "https://a.example:80", "https://a.example:8443", "*"})
	if want := []string{"https://a.example", "http://a.example", "https://a.example:80", "https://a.example:8443", "*"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}
