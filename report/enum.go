package report

import (
	"errors"
	"fmt"
	"strings"
)

// Flag is a boolean that may be absent, which is its zero value and reads as false.
type Flag uint8

// The values of a Flag that was sent.
const (
	False Flag = iota + 1
	True
)

// FlagIf returns True if on, and otherwise an absent flag.
func FlagIf(on bool) Flag {
	if on {
		return True
	}
	return 0
}

// On reports whether the flag was sent as true.
func (f Flag) On() bool { return f == True }

// MarshalJSON writes true or false.
func (f Flag) MarshalJSON() ([]byte, error) { return fmt.Append(nil, f.On()), nil }

// UnmarshalJSON reads true, false or null.
func (f *Flag) UnmarshalJSON(text []byte) error {
	switch string(text) {
	case "true":
		*f = True
	case "false":
		*f = False
	case "null":
		*f = 0
	default:
		return errors.New("must be true or false")
	}
	return nil
}

// Kind is what a track carries.
type Kind uint8

// The kinds of track.
const (
	Audio Kind = iota + 1
	Video
	Screen
)

var kindNames = []string{"", "audio", "video", "screen"}

func (k Kind) String() string { return kindNames[k] }

// MarshalText writes the kind's name.
func (k Kind) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText reads a kind's name.
func (k *Kind) UnmarshalText(text []byte) error { return parseName(k, kindNames, text) }

// Limit is what the browser says holds an encoder back. The zero value is absent.
type Limit uint8

// The limits.
const (
	LimitNone Limit = iota + 1
	LimitBandwidth
	LimitCPU
	LimitOther
)

var limitNames = []string{"", "none", "bandwidth", "cpu", "other"}

func (l Limit) String() string { return limitNames[l] }

// MarshalText writes the limit's name.
func (l Limit) MarshalText() ([]byte, error) { return []byte(l.String()), nil }

// UnmarshalText reads a limit's name.
func (l *Limit) UnmarshalText(text []byte) error { return parseName(l, limitNames, text) }

// Connection is the state of a connection to the relay. Greater is worse, and the zero value is absent.
type Connection uint8

// The states of a connection.
const (
	Connected Connection = iota + 1
	Connecting
	Disconnected
	Failed
)

var connectionNames = []string{"", "connected", "connecting", "disconnected", "failed"}

func (c Connection) String() string { return connectionNames[c] }

// MarshalText writes the state's name.
func (c Connection) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// UnmarshalText reads a state's name. It takes the W3C's two other states for their nearest.
func (c *Connection) UnmarshalText(text []byte) error {
	switch string(text) {
	case "new":
		*c = Connecting
	case "closed":
		*c = 0
	default:
		return parseName(c, connectionNames, text)
	}
	return nil
}

func parseName[T ~uint8](value *T, names []string, text []byte) error {
	for i, name := range names {
		if name == string(text) {
			*value = T(i)
			return nil
		}
	}
	return fmt.Errorf("must be one of %s", strings.Join(names[1:], ", "))
}
