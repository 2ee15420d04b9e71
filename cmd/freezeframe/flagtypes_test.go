package main

import (
	"slices"
	"testing"
)

func TestGroupNamesMayHoldCommas(t *testing.T) {
	for text, want := range map[string][]string{
		"support,leads":                  {"support", "leads"},
		"cn=support,ou=groups,dc=corp":   {"cn=support,ou=groups,dc=corp"},
		`"Support, EMEA", "cn=a,ou=b",c`: {"Support, EMEA", "cn=a,ou=b", "c"},
		"Support, EMEA":                  nil,
	} {
		var got groupNames
		if err := got.Set(text); !slices.Equal(got, want) || (err != nil) != (want == nil) {
			t.Errorf("%s: got %q, %v", text, got, err)
		}
	}
}
