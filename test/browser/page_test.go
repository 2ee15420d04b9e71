package browser_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
)

// serveApp serves the participants' page and the built library, on an origin that is not the cluster's.
func serveApp(t *testing.T) (origin string) {
	const library = "../../web/client/dist"
	if _, err := os.Stat(library + "/index.js"); err != nil {
		t.Fatalf("run `npm ci && npm run build` in web/client first: %v", err)
	}
	mux := http.NewServeMux()
	mux.Handle("/", http.FileServer(http.Dir("page")))
	mux.Handle("/client/", http.StripPrefix("/client/", http.FileServer(http.Dir(library))))
	mux.Handle("/mediasoup-client.js", http.FileServer(http.Dir("sfu/node_modules/.bundle")))
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return server.URL
}

// program is a running browser.
type program interface {
	open(t *testing.T, url string) window
}

// window is one participant's page.
type window interface {
	// evaluate returns the text that a script's promise resolves to.
	evaluate(script string) (string, error)
	// close closes the window as a user would, with no word to the app.
	close() error
}

// call calls a function of page/participant.js, and returns its result as text.
func (p *participant) call(function string, argument any) string {
	p.t.Helper()
	text, err := json.Marshal(argument)
	check(p.t, err)
	result, err := p.evaluate(fmt.Sprintf(`Promise.resolve(app.%s(%s)).then((result) => result ?? "")`, function, text))
	if err != nil {
		p.t.Fatalf("%s: %v", function, err)
	}
	return result
}
