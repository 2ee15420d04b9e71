package scan

import (
	"reflect"
	"strings"
	"testing"
)

// The library silently leaves out all the fields that share a key, which only a call to another node would show.
func TestNoTwoPartsShareAKey(t *testing.T) {
	for _, message := range []reflect.Type{reflect.TypeFor[Question](), reflect.TypeFor[Answer]()} {
		named := map[string]string{}
		for field := range message.Fields() {
			key, _, _ := strings.Cut(field.Tag.Get("cbor"), ",")
			if other, taken := named[key]; taken && key != "" && key != "-" {
				t.Errorf("%s.%s has the key of %s, %s", message.Name(), field.Name, other, key)
			}
			named[key] = field.Name
		}
	}
}
