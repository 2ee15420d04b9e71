package shard

import (
	"errors"
	"slices"

	"example.com/freezeframe/internal/lane"
	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lib/background"
	"example.com/freezeframe/internal/storage/column"
	"example.com/freezeframe/internal/storage/history"
	"example.com/freezeframe/report"
)

// windowsInATurn reports take about a millisecond to add to the windows, even if all are troubled.
const windowsInATurn = lane.WindowsSlice / 8

// blockCoder keeps its buffers from one lane to the next.
type blockCoder struct {
	records []history.Record
	// runs are the projections of one session's runs.
	runs                 []*report.Run
	projections, windows []byte
	block                history.Coded
	job                  *background.Job
	// progress is told how many more reports have been coded.
	progress func(reports int)
}

// code returns a stretch's block, which is valid until the next call.
func (c *blockCoder) code(stretch *lane.Stretch, laneNumber int) (_ history.Coded, err error) {
	c.projections, c.windows = c.projections[:0], c.windows[:0]
	gallery := stretch.IsGallery()
	// The windows come first, so that the rows find a gallery's layouts parsed.
	if gallery || stretch.WorthStoring() {
		for stretch.CatchUpBy(windowsInATurn) {
			c.job.Yield()
		}
		c.windows, err = stretch.Windows().AppendBinary(c.windows)
		if err != nil {
			return nil, err
		}
	}
	if gallery {
		err = c.codeGallery(stretch)
	} else {
		err = c.codeRows(stretch, func(uint32, []lane.Saved) error { return nil })
	}
	if err != nil {
		return nil, err
	}
	c.block = withSummary(c.block, laneNumber, c.projections, c.windows)
	return c.block, nil
}

// codeGallery codes each sender's projection right after its rows, while its runs are decoded.
func (c *blockCoder) codeGallery(stretch *lane.Stretch) error {
	var projector account.Projector
	projections := column.NewWriter()
	defer projections.Close()
	err := c.codeRows(stretch, func(slot uint32, series []lane.Saved) error {
		if !slices.ContainsFunc(series, func(s lane.Saved) bool { return lane.InGallery(s.Layout) }) {
			return nil
		}
		c.project(&projector, series)
		return projections.Add(column.Series{Slot: slot, Records: c.records})
	})
	if err != nil {
		return err
	}
	c.projections = appendProjections(c.projections, projections)
	return nil
}

// codeRows makes c.block, without a summary. It calls coded after each session, whose records are then in c.records.
func (c *blockCoder) codeRows(stretch *lane.Stretch, coded func(slot uint32, series []lane.Saved) error) (err error) {
	var failed error
	c.block, err = history.Code(c.block[:0], func(yield func(history.Series) bool) {
		for slot, series := range stretch.PackedSessions() {
			c.job.Yield()
			c.records = slices.Grow(c.records[:0], len(series))[:len(series)]
			for i := range series {
				from, to := &series[i], &c.records[i]
				to.Layout, to.Row, to.Late, to.Loose, to.At = from.Layout, from.Row, from.Late, from.Loose, from.At
				to.Run, to.Index = from.Run, from.Index
			}
			if !yield(history.Series{Slot: slot, Records: c.records}) {
				return
			}
			c.progress(len(series))
			failed = coded(slot, series)
			if failed != nil {
				return
			}
		}
	}, nil)
	return errors.Join(err, failed)
}

// project turns c.records into their projections. The plain rows of a run all keep the same columns, so they stay packed.
func (c *blockCoder) project(projector *account.Projector, series []lane.Saved) {
	var whole *report.Run
	var layout *report.Layout
	used := 0
	for i := range series {
		from, to := &series[i], &c.records[i]
		if from.Run == nil || !from.Plain() {
			row := from.Projected(projector)
			to.Layout, to.Row, to.Run = row.Layout, row.Bytes, nil
			continue
		}
		if from.Run != whole {
			if used == len(c.runs) {
				c.runs = append(c.runs, new(report.Run))
			}
			whole, layout = from.Run, projector.PlainRun(c.runs[used], from.Layout, from.Run)
			used++
		}
		to.Layout, to.Run = layout, c.runs[used-1]
	}
}
