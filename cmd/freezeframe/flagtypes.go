package main

import (
	"encoding/csv"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.com/freezeframe/internal/cluster/placement"
)

const day = 24 * time.Hour

// days is a duration that may also be written in days, as retention is.
type days time.Duration

func (d *days) Type() string { return "duration" }

func (d *days) Set(text string) error {
	if number, inDays := strings.CutSuffix(text, "d"); inDays {
		n, err := strconv.ParseUint(number, 10, 16)
		*d = days(time.Duration(n) * day)
		return err
	}
	parsed, err := time.ParseDuration(text)
	*d = days(parsed)
	return err
}

func (d *days) String() string { return placement.FormatDuration(time.Duration(*d)) }

// single is a text whose flag may not be repeated with another, where the last would win in silence.
type single string

func (s *single) Set(text string) error {
	if *s != "" && text != string(*s) {
		return fmt.Errorf("it is also given as %q", string(*s))
	}
	*s = single(text)
	return nil
}

func (s *single) String() string { return string(*s) }
func (*single) Type() string     { return "string" }

// items is a list as people type it, or paste it from a file: commas or lines part the items, the spaces around them
// mean nothing, and neither does an empty item. Double quotes keep a comma inside one. The flag may be repeated.
type items []string

func (l *items) Set(text string) error {
	reader := csv.NewReader(strings.NewReader(strings.TrimPrefix(text, byteOrderMark)))
	reader.TrimLeadingSpace, reader.FieldsPerRecord = true, -1
	lines, err := reader.ReadAll()
	for _, item := range slices.Concat(lines...) {
		l.add(item)
	}
	return err
}

// byteOrderMark begins a file that Windows has saved.
const byteOrderMark = "\ufeff"

func (l *items) add(item string) {
	if trimmed := strings.TrimSpace(item); trimmed != "" {
		*l = append(*l, trimmed)
	}
}

// String returns a text from which Set reads the same items.
func (l *items) String() string {
	var text strings.Builder
	_ = csv.NewWriter(&text).WriteAll([][]string{*l}) // a Builder takes every write
	return strings.TrimSuffix(text.String(), "\n")
}

func (*items) Type() string { return "strings" }

// groupNames is a list of groups, whose names may hold commas. An LDAP name, which has an equals sign, is one group.
type groupNames []string

func (g *groupNames) Set(text string) error {
	for line := range strings.Lines(strings.TrimPrefix(text, byteOrderMark)) {
		line = strings.Trim(line, ", \t\r\n")
		switch quoted := strings.Contains(line, `"`); {
		case strings.Contains(line, "=") && !quoted:
			(*items)(g).add(line)
		case strings.Contains(line, ", ") && !quoted:
			return fmt.Errorf(`this may be one group or several: write %s for several, or '"%s"' for one`, strings.ReplaceAll(line, ", ", ","), line)
		default:
			if err := (*items)(g).Set(line); err != nil {
				return err
			}
		}
	}
	return nil
}

func (g *groupNames) String() string { return (*items)(g).String() }
func (*groupNames) Type() string     { return "groups" }
