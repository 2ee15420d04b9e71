package tally

import (
	"errors"
	"maps"
	"net"
	"regexp"
	"slices"
	"strings"

	"example.com/freezeframe/internal/lib/apierr"
)

// maxReasons bounds the distinct reasons of one kind that a result keeps.
const maxReasons = 60

// Reasons counts what went wrong, by reason. The zero value is empty.
type Reasons map[string]int64

// Add counts a reason some more times.
func (r *Reasons) Add(reason string, times int64) {
	if *r == nil {
		*r = Reasons{}
	}
	if _, known := (*r)[reason]; !known && len(*r) >= maxReasons {
		reason = "other reasons"
	}
	(*r)[reason] += times
}

func (r *Reasons) merge(other Reasons) {
	for reason, times := range other {
		r.Add(reason, times)
	}
}

func (r *Reasons) print(line printer, name string) {
	for _, reason := range slices.Sorted(maps.Keys(*r)) {
		line(name, "%d times: %s", (*r)[reason], strings.ReplaceAll(reason, "\n", ": "))
	}
}

// Reason words an error without its addresses and numbers, so that like failures are counted together.
func Reason(err error) string {
	if failed, ok := errors.AsType[*net.OpError](err); ok {
		return failed.Op + ": " + failed.Err.Error()
	}
	if refused, ok := errors.AsType[*apierr.Error](err); ok {
		return General(refused.Message)
	}
	for inner := err; inner != nil; inner = errors.Unwrap(inner) {
		err = inner
	}
	return err.Error()
}

var particulars = regexp.MustCompile(`"[^"]*"|\d+`)

// General words a server's message without its numbers and quoted ids, so that one reason on many shards or rooms is counted as one.
func General(message string) string { return particulars.ReplaceAllLiteralString(message, "N") }
