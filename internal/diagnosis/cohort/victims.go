package cohort

import (
	"strconv"
	"strings"

	"example.com/freezeframe/internal/diagnosis/relayvote"
)

// A trial counts a member as hit only if that was so for much of the fault. A list of the affected also needs those who hung up
// or joined late, and so asks for the rooms of all who had trouble. It does that as it asks for a relay's rooms, under a made-up relay.

// troubledPrefix begins no real relay's id, as it is not UTF-8.
const troubledPrefix = "\xfftroubled"

// AsRelay returns the made-up relay of a cohort's members in trouble.
func (id ID) AsRelay() string { return troubledPrefix + strconv.FormatUint(uint64(id), 16) }

// OfRelay undoes AsRelay.
func OfRelay(relay string) (_ ID, madeUp bool) {
	digits, madeUp := strings.CutPrefix(relay, troubledPrefix)
	if !madeUp {
		return 0, false
	}
	id, err := strconv.ParseUint(digits, 16, 64)
	return ID(id), err == nil
}

// TroubledLanes returns the lanes in which a member had trouble in some seconds, and whether any of that was reported late.
func (id ID) TroubledLanes(sheets []Source, seconds relayvote.Seconds) (map[uint64]bool, error) {
	lanes := map[uint64]bool{}
	for _, source := range sheets {
		sheet, err := source.Read()
		if err != nil {
			return nil, err
		}
		x, err := sheet.index()
		if err != nil {
			return nil, err
		}
		err = sheet.each(&x, true, func(e entry) {
			if seconds.First <= e.second && e.second < seconds.Next && x.has(e.profile, id) {
				lane := x.places[e.place].lane
				lanes[lane] = lanes[lane] || x.behind[e.place] == Late
			}
		})
		if err != nil {
			return nil, err
		}
	}
	return lanes, nil
}
