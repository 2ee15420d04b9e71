package api

import (
	"net/http"
	"regexp"
	"strconv"
	"sync"

	"github.com/klauspost/compress/gzip"
)

// compressFrom is the size, in bytes, from which an answer is worth compressing. Any verdict with its usual witnesses is smaller.
const compressFrom = 32 << 10

// acceptsGzip finds gzip in an Accept-Encoding, unless it has a weight of zero.
var acceptsGzip = regexp.MustCompile(`(?i)(^|,)\s*gzip\s*(;\s*q=(1|0\.\d*[1-9])[\d.]*\s*)?(,|$)`)

var compressors = sync.Pool{New: func() any {
	w, _ := gzip.NewWriterLevel(nil, gzip.BestSpeed) // fails only for an unknown level
	return w
}}

// writeLarge is writeJSON for an answer that grows with its room. A keynote's takes seconds to reach an agent at home.
func writeLarge(w http.ResponseWriter, c *call, v any) error {
	return writeJSON(&compressing{ResponseWriter: w, accepted: c.Header.Get("Accept-Encoding")}, v)
}

// compressing takes an answer whose length is set, and which comes in one Write.
type compressing struct {
	http.ResponseWriter
	accepted string
	on       bool
}

func (w *compressing) WriteHeader(status int) {
	header := w.Header()
	if size, _ := strconv.Atoi(header.Get("Content-Length")); size >= compressFrom {
		header.Add("Vary", "Accept-Encoding")
		if w.on = acceptsGzip.MatchString(w.accepted); w.on {
			header.Del("Content-Length")
			header.Set("Content-Encoding", "gzip")
		}
	}
	w.ResponseWriter.WriteHeader(status)
}

func (w *compressing) Write(body []byte) (int, error) {
	if !w.on {
		return w.ResponseWriter.Write(body)
	}
	packer := compressors.Get().(*gzip.Writer)
	defer compressors.Put(packer)
	defer packer.Reset(nil)
	packer.Reset(w.ResponseWriter)
	if _, err := packer.Write(body); err != nil {
		return 0, err
	}
	return len(body), packer.Close()
}
