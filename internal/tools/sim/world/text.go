package world

import (
	"fmt"
	"strings"
)

var (
	siteNames = []string{
		"uplink", "downlink", "link both ways", "encoder", "decoder", "relay to its clients",
		"all that a relay sends", "whole relay", "one sender's way into their relay",
		"one sender's track at its relay", "link to a relay", "link between relays", "one sender's feed",
	}
	effectNames = []string{"loss", "cap", "blackout", "stall", "dead source", "no key frame", "trickle", "squeeze", "stutter", "garbled frames", "hold", "dropped layer", "throttle", "jam"}
	spellNames  = []string{"muted", "off", "silent", "still", "hidden", "throttled", "paused", "low layer", "lowest layer", "asleep", "offline", "dropping"}
)

func (s Site) String() string { return siteNames[s] }

func (e Effect) String() string { return effectNames[e] }

func (k SpellKind) String() string { return spellNames[k] }

func (f *Fault) String() string {
	where := strings.Fields(f.Relay + " " + f.Peer)
	for _, p := range f.Who {
		where = append(where, p.Participant)
	}
	if f.Reconnects != nil {
		where = append(where, "reconnecting", f.Reconnects.Participant)
	}
	text := fmt.Sprintf("%v (%s), %v", f.Site, strings.Join(where, " "), f.Effect)
	if f.Track != nil {
		text += " of " + f.Track.ID
	}
	switch f.Effect {
	case Loss:
		text += fmt.Sprintf(" of %d%%", f.Permille/10)
	case Cap, Squeeze:
		text += fmt.Sprintf(" at %d%% with a queue of %d ms", f.Permille/10, f.Queue)
	case Jam:
		text += fmt.Sprintf(" of up to %d ms in each %d", f.Permille, f.Burst)
	}
	if f.Spares > 0 {
		text += fmt.Sprintf(", sparing %d%%", f.Spares/10)
	}
	if f.Cohort != "" {
		text += ", shared by " + f.Cohort
	}
	return text
}
