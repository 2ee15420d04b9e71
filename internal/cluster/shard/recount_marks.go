package shard

import (
	"cmp"
	"slices"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/diagnosis/cohort"
	"example.com/freezeframe/internal/diagnosis/relaysign"
	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/lane/votes"
	"example.com/freezeframe/report"
)

// Release 4.0.0 left no cohort's mark for a sender who had lost the connection. The second pass adds those that the sheets lack,
// so it needs no record of which release saved a report, and adds none twice.

const (
	// earlierMarksFrom is the cluster version from which a command.Recount can have marks.
	earlierMarksFrom = placement.VersionOfRelease6
	// recountMarks, some 100 KiB, go in one command.
	recountMarks = 1000
)

// noteMarks has the cohorts' faults sought again wherever a report shows trouble, and keeps its mark if that may be missing.
func (r *rereading) noteMarks(voter votes.Voter, slot uint32, layout *report.Layout, second int64, row *report.Row, sign relayvote.Sign) {
	tags := r.sessions[slot].Tags
	if tags == "" {
		return
	}
	sending := relaysign.SendingFlags(layout, row)
	if sending.Troubled() || relaysign.CohortFlags(layout, row, sign).Troubled() {
		voter.NoteCohortTrouble(second)
	}
	// A report whose counts show a loss has left a mark by those.
	if r.lacksMarks && sending.Troubled() && !relaysign.SentLossFlags(layout, row).Troubled() {
		r.cutOff = append(r.cutOff, cohort.Mark{Slot: slot, Relay: layout.Shape.Relay, Tags: tags, Second: second, Flags: cohort.CutOff})
	}
}

// appendMissingMarks appends commands for those of a lane's marks that the sheets lack. It reorders the marks.
func (s *Shard) appendMissingMarks(commands []command.Recount, lane uint64, marks []cohort.Mark) ([]command.Recount, error) {
	slices.SortStableFunc(marks, func(a, b cohort.Mark) int { return cmp.Compare(a.Second, b.Second) })
	var missing []cohort.Mark
	var sheet relayvote.Seconds
	var left map[sessionSecond]int
	for _, m := range marks {
		if m.Second >= sheet.Next {
			sheet.First = m.Second - m.Second%cohort.SheetSeconds
			sheet.Next = sheet.First + cohort.SheetSeconds
			var err error
			if left, err = readValue(s, func() (map[sessionSecond]int, error) { return s.cutOffMarks(lane, sheet) }); err != nil {
				return nil, err
			}
		}
		if at := (sessionSecond{m.Slot, m.Second}); left[at] > 0 {
			left[at]--
		} else {
			missing = append(missing, m)
		}
	}
	for some := range slices.Chunk(missing, recountMarks) {
		commands = append(commands, command.Recount{Marks: some})
	}
	return commands, nil
}

type sessionSecond struct {
	slot   uint32
	second int64
}

// cutOffMarks counts those that a lane has left in the sheets of some seconds.
func (s *Shard) cutOffMarks(lane uint64, seconds relayvote.Seconds) (map[sessionSecond]int, error) {
	sources, err := s.listSheets(seconds)
	if err != nil {
		return nil, err
	}
	counts := map[sessionSecond]int{}
	for _, source := range sources {
		sheet, err := source.Read()
		if err == nil {
			err = sheet.EachCutOff(lane, func(slot uint32, second int64) { counts[sessionSecond{slot, second}]++ })
		}
		if err != nil {
			return nil, err
		}
	}
	return counts, nil
}
