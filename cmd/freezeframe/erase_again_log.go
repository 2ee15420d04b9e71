package main

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"example.com/freezeframe/internal/server/audit"
	"example.com/freezeframe/internal/storage/recording"
)

// erasuresIn returns all the erasures that can be read, also with an error.
func erasuresIn(logs []string, since time.Time) (erasures []audit.Entry, unread error) {
	paths, unread := audit.WithRotated(logs, since)
	for _, path := range paths {
		var err error
		erasures, err = appendErasures(erasures, path, since)
		unread = errors.Join(unread, err)
	}
	return erasures, unread
}

// appendErasures appends the erasures that an audit log shows to have been made since a time.
func appendErasures(erasures []audit.Entry, path string, since time.Time) ([]audit.Entry, error) {
	file, err := os.Open(path)
	if err != nil {
		return erasures, err
	}
	defer file.Close()
	lines, entries := 0, 0
	var unread error
	err = recording.EachLine(path, file, func(at recording.Position, line []byte) error {
		lines++
		for _, part := range splitTorn(line) {
			entry := entryIn(part)
			if entry != nil {
				entries++
			}
			if !namesErasure.Match(part) {
				continue
			}
			var e audit.Entry
			if err := json.UnmarshalDecode(jsontext.NewDecoder(bytes.NewReader(entry)), &e); err != nil {
				unread = errors.Join(unread, at.Wrap(fmt.Errorf("this is about an erasure, and cannot be read as an entry of an audit log: %w", err)))
			} else if e.Erased() && !e.Time.Before(since) {
				erasures = append(erasures, e)
			}
		}
		return nil
	})
	if err == nil && entries == 0 && lines > 0 {
		err = fmt.Errorf("%s holds no entry of an audit log", path)
	}
	return erasures, errors.Join(unread, err)
}

// splitTorn cuts a line before each plain entry. Up to release 3.0.0, an entry went on the line that a full disk had torn.
func splitTorn(line []byte) (parts [][]byte) {
	for {
		start := bytes.LastIndex(line, []byte(plainStart))
		if start <= 0 {
			return slices.Insert(parts, 0, line)
		}
		parts, line = slices.Insert(parts, 0, line[start:]), line[:start]
	}
}

// plainStart is in no JSON string, where its quotes would be escaped.
const plainStart = `{"v":`

var (
	// Both allow for the backslashes of an entry that is quoted, once or more.
	namesErasure = regexp.MustCompile(`"action\\*":\\*"erase_`)
	startsEntry  = regexp.MustCompile(`\{\\*"v\\*":`)
	quoted       = regexp.MustCompile(`"(?:[^"\\]|\\.)*"`)
)

// entryIn returns a line from where its audit entry starts, or nil. A service manager puts the time and the host before each line.
// An entry that its own file refused is quoted in the process's log, and a collector of logs may quote that again.
func entryIn(line []byte) []byte {
	if start := bytes.Index(line, []byte(plainStart)); start >= 0 {
		return line[start:]
	} else if !startsEntry.Match(line) {
		return nil
	}
	for _, text := range quoted.FindAll(line, -1) {
		inner, err := strconv.Unquote(string(text))
		if entry := entryIn([]byte(inner)); entry != nil && err == nil {
			return entry
		}
	}
	return nil
}
