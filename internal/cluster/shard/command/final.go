package command

import (
	"strconv"
	"strings"
)

// Final is the question in the key of a stored final verdict: final/RULES/FROM/TO/PARTICIPANT.
type Final struct {
	From        int64
	Participant string
}

// FinalOf reads a note's key.
func FinalOf(key string) (_ Final, isFinal bool) {
	parts := strings.SplitN(strings.TrimSuffix(key, Nameless), "/", 5)
	if len(parts) < 5 || parts[0] != "final" {
		return Final{}, false
	}
	from, err := strconv.ParseInt(parts[2], 10, 64)
	return Final{from, parts[4]}, err == nil
}
