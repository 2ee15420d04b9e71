package listener

import (
	"bytes"
	"net/http"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"
)

const (
	postLine = http.MethodPost + " " + postPath + " HTTP/1.1\r\n"
	// plainBodyBytes is the largest body of a plain post. Beside a larger one's cost, that of net/http does not matter.
	plainBodyBytes = 256 << 10
)

var endOfHead = []byte("\r\n\r\n")

// isPlainPost reports whether a request is a post of reports with a known, small length, that asks nothing of the connection.
func isPlainPost(r *http.Request) bool {
	connection := r.Header["Connection"]
	isPost := r.Method == http.MethodPost && r.RequestURI == postPath && r.ProtoAtLeast(1, 1)
	smallBody := r.ContentLength > 0 && r.ContentLength <= plainBodyBytes && r.TransferEncoding == nil
	staysOpen := connection == nil || len(connection) == 1 && strings.EqualFold(connection[0], "keep-alive")
	asksNothing := r.Header["Transfer-Encoding"] == nil && r.Header["Expect"] == nil && r.Header["Trailer"] == nil
	return isPost && smallBody && staysOpen && asksNothing
}

// readPlainHead refills a plain post from the next one's head, which ends with its empty line. It reports false for
// anything else, and for all that is unusual, such as a field that comes twice. net/http reads that, and words the errors.
func readPlainHead(head []byte, r *http.Request) bool {
	head, isPost := bytes.CutPrefix(head, []byte(postLine))
	if !isPost {
		return false
	}
	clear(r.Header)
	r.Host = ""
	fields := string(head)
	values := make([]string, 0, strings.Count(fields, "\n"))
	for line := range strings.SplitSeq(strings.TrimSuffix(fields, string(endOfHead)), "\r\n") {
		name, value, found := strings.Cut(line, ":")
		if !found || !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(value) {
			return false
		}
		name = http.CanonicalHeaderKey(name)
		if r.Header[name] != nil {
			return false
		}
		values = append(values, strings.Trim(value, " \t"))
		r.Header[name] = values[len(values)-1 : len(values) : len(values)]
	}
	length, err := strconv.ParseUint(r.Header.Get("Content-Length"), 10, 32)
	r.Host, r.ContentLength = r.Header.Get("Host"), int64(length)
	delete(r.Header, "Host")
	return err == nil && r.Host != "" && httpguts.ValidHostHeader(r.Host) && isPlainPost(r)
}
