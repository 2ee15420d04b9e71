// Package cborenc is how nodes store and exchange everything but reports: CBOR.
package cborenc

import (
	"math"

	"github.com/fxamacker/cbor/v2"
)

// The library's default limits are below a keynote's list of witnesses, and the bytes come from our own nodes.
// A refusal may quote a user's bytes, which need not be UTF-8.
var decoding, _ = cbor.DecOptions{MaxArrayElements: math.MaxInt32, MaxMapPairs: math.MaxInt32, UTF8: cbor.UTF8DecodeInvalid}.DecMode()

// Marshal encodes v. It panics on a type that CBOR cannot hold, which is a bug.
func Marshal(v any) []byte {
	encoded, err := cbor.Marshal(v)
	if err != nil {
		panic(err)
	}
	return encoded
}

// Unmarshal decodes into v.
func Unmarshal(encoded []byte, v any) error { return decoding.Unmarshal(encoded, v) }
