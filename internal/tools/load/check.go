package load

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/storage/recording"
	"example.com/freezeframe/internal/tools/load/crowd"
	"example.com/freezeframe/internal/tools/load/tally"
	"example.com/freezeframe/internal/tools/sim/mix"
	"example.com/freezeframe/internal/tools/sim/truth"
	"example.com/freezeframe/internal/tools/sim/world"
	"example.com/freezeframe/report"
)

const (
	// readsAfter is how far beyond its span, in ms, a verdict may read. The margin covers the error of corrected time.
	readsAfter = 30_000 + 5000
	// coverageStep is how many ms of the keynote one question counts. The cluster must answer so much of any room, as tickets ask it too.
	coverageStep = 300_000
)

var errCheckTime = errors.New("the checks have had their time, and this one was left out")

// check verifies what can be verified at a bearable cost.
func (c *conductor) check(ctx context.Context, samples []crowd.Sample) {
	// A room turns final once all parts have ended, and a lost session has had its allowance. The other half is for comparing.
	c.finalBy = time.Now().Add(c.CheckTime / 2)
	ctx, cancel := context.WithTimeout(ctx, c.CheckTime)
	defer cancel()
	undone := func(what string, err error) {
		if err != nil && ctx.Err() != nil {
			err = errCheckTime
		}
		c.noteUndone(what, err)
	}
	if c.KeepWrong != "" {
		undone("the wrong tickets", c.keepWrong(ctx))
	}
	sampled := map[*mix.Room][]crowd.Sample{}
	for _, s := range samples {
		room := c.rooms.RoomOf(s.Seat)
		sampled[room] = append(sampled[room], s)
	}
	for room, sessions := range sampled {
		undone("an export", c.checkExport(ctx, room, sessions))
	}
	if c.plan.Keynote > 0 && c.plan.Part == 0 {
		undone("the keynote's coverage", c.checkCoverage(ctx))
	}
	if c.plan.CheckReports == 0 {
		return
	}
	if c.result.Reports.Acked != c.result.Reports.Offered {
		c.complain("no digest is compared, as the cluster lacks the reports that it never acknowledged")
		return
	}
	rooms := c.roomsToJudge(sampled)
	// The keynote goes first, as the time may not do for all.
	for _, room := range slices.SortedFunc(maps.Keys(rooms), func(a, b *mix.Room) int { return a.First - b.First }) {
		what := "a small room's digests"
		if c.isKeynote(room) {
			what = "the keynote's digests"
		}
		undone(what, c.checkDigests(ctx, room, rooms[room]))
	}
}

// noteUndone counts a check that could not be made, unless err is nil.
func (c *conductor) noteUndone(what string, err error) {
	if err != nil {
		c.count(func() { c.result.Checks.Undone++ })
		c.complain("checking %s: %s", what, tally.Reason(err))
	}
}

// checkExport looks for each acknowledged report of the sessions in the room's recording.
func (c *conductor) checkExport(ctx context.Context, room *mix.Room, sessions []crowd.Sample) error {
	body, err := c.nodes.Client().Export(ctx, room.ID, clock.Always)
	if err != nil {
		return err
	}
	defer body.Close()
	looked, faulty, err := compareExport(body, room, sessions)
	c.result.Checks.Exported += looked
	c.result.Checks.Faulty += faulty
	return err
}

// compareExport counts the acknowledged reports, and those that the recording does not hold exactly once and unchanged.
func compareExport(export io.Reader, room *mix.Room, sessions []crowd.Sample) (looked, faulty int64, err error) {
	var row report.Row
	encode := func(r *report.Report) string {
		row.Set(r)
		return string(row.Append(report.AppendLayout(nil, r)))
	}
	copies := map[reportID][]string{}
	err = recording.Read("the export", export, func(line *recording.Line) error {
		if line.IsReport {
			id := reportID{line.Session.ID, line.Report.Seq}
			copies[id] = append(copies[id], encode(&line.Report))
		}
		return nil
	})
	if err != nil {
		return 0, 0, err
	}
	for _, s := range sessions {
		stream := room.Stream(room.Person(s.Seat-room.First, s.Nth))
		r := crowd.Blank()
		for seq := range s.Acked {
			stream.Next(&r)
			looked++
			if found := copies[reportID{stream.Person.ID, seq}]; len(found) != 1 || found[0] != encode(&r) {
				faulty++
			}
		}
	}
	return looked, faulty, nil
}

// checkCoverage has the cluster count the keynote's reports, which are too many to export.
func (c *conductor) checkCoverage(ctx context.Context) error {
	room := c.rooms.Room(0)
	misplaced := int64(5000) // ms, for a report with no time exchanges
	if c.plan.Twist == mix.Steps {
		misplaced += mix.LongestStep
	}
	all := room.Open.Widen(misplaced, misplaced)
	var covered int64 // A part of the sum would pass for a loss.
	for from := all.From; from < all.To; from += coverageStep {
		v, err := c.closed(ctx, room.Ticket(room.Stage[0], all.Intersect(world.Span{From: from, To: from + coverageStep})).Ticket)
		if err != nil {
			return err
		}
		covered += int64(v.Coverage.Reports)
	}
	c.result.Checks.Covered = covered
	if covered == 0 {
		return fmt.Errorf("room %s has no reports", room.ID)
	}
	return nil
}

// closed returns a verdict that has seen every report of the run. A lone part knows that they are all
// acknowledged, and only other rooms that were out of reach can be missing. One of several learns it of the others from the watermark.
func (c *conductor) closed(ctx context.Context, t truth.Ticket) (*verdict.Verdict, error) {
	return c.await(ctx, t, time.Second, c.closingPatience(), func(v *verdict.Verdict) bool {
		return settled(v) || c.plan.Parts == 1 && !strings.Contains(v.Sentence, "out of reach")
	})
}

func (c *conductor) closingPatience() time.Duration {
	return max(time.Until(c.finalBy), probePatience)
}
