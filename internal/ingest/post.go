package ingest

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/report"
)

// recentLayouts is how far back a post looks for a layout that it has parsed. A flag that flickers makes a few take turns.
const recentLayouts = 8

// Post is what one session sends in one request, in binary form.
type Post struct {
	// Patient says that the sender is not held up by the wait for its ack, so the post may wait for others.
	Patient bool

	reports []posted
	rows    []byte
	layouts []*Layout
	dropped []report.SeqRange

	row     report.Row
	scratch []byte
	runs    []Run
}

type posted struct {
	seq, page  int64
	layout     *Layout
	start, end int // in rows
}

var sparePosts = sync.Pool{New: func() any { return new(Post) }}

// NewPost returns an empty Post.
func NewPost() *Post { return sparePosts.Get().(*Post) }

// Reset empties the post.
func (p *Post) Reset() {
	clear(p.reports)
	clear(p.layouts)
	clear(p.runs)
	p.Patient, p.reports, p.rows, p.layouts, p.dropped, p.runs = false, p.reports[:0], p.rows[:0], p.layouts[:0], nil, p.runs[:0]
}

// Recycle gives the post's memory to a later one.
func (p *Post) Recycle() {
	p.Reset()
	if cap(p.rows) <= entryBytes {
		sparePosts.Put(p)
	}
}

// Len is the number of reports.
func (p *Post) Len() int { return len(p.reports) }

// Add checks a report and copies it in. Reports may come in any order, and of two with the same seq the first stands.
func (p *Post) Add(r *report.Report) error {
	if err := r.Validate(); err != nil {
		return err
	}
	p.scratch = report.AppendLayout(p.scratch[:0], r)
	layout, err := p.layout(p.scratch)
	if err != nil {
		return err
	}
	p.row.Set(r)
	p.scratch = p.row.Append(p.scratch[:0])
	start := len(p.rows)
	p.rows = command.AppendRow(p.rows, p.scratch)
	p.reports = append(p.reports, posted{r.Seq, pageOf(&p.row.Head), layout, start, len(p.rows)})
	return nil
}

func (p *Post) layout(encoded []byte) (*Layout, error) {
	for _, known := range slices.Backward(p.layouts[max(len(p.layouts)-recentLayouts, 0):]) {
		if bytes.Equal(known.encoded, encoded) {
			return known, nil
		}
	}
	layout, err := ParseLayout(encoded)
	if err == nil {
		p.layouts = append(p.layouts, layout)
	}
	return layout, err
}

// Drop checks and adds a range of seqs that the client has given up on.
func (p *Post) Drop(seqs report.SeqRange) error {
	err := seqs.Validate()
	if err == nil {
		p.dropped = append(p.dropped, seqs)
	}
	return err
}

// order makes the runs, by rising seq, and counts the reports that it leaves out for repeating one.
func (p *Post) order() (repeated int) {
	slices.SortStableFunc(p.reports, func(a, b posted) int { return cmp.Compare(a.seq, b.seq) })
	distinct := slices.CompactFunc(p.reports, func(a, b posted) bool { return a.seq == b.seq })
	if len(p.dropped) > 0 {
		p.runs = append(p.runs, Run{Dropped: p.dropped})
	}
	ordered := slices.Grow(p.scratch[:0], len(p.rows))
	var layout *Layout
	start := 0
	for _, r := range distinct {
		if r.layout != layout {
			layout, start = r.layout, len(ordered)
			p.runs = append(p.runs, Run{Layout: layout})
		}
		ordered = append(ordered, p.rows[r.start:r.end]...)
		run := &p.runs[len(p.runs)-1]
		run.Rows = ordered[start:]
		run.count(r.page)
	}
	p.scratch = ordered
	return len(p.reports) - len(distinct)
}

// Save puts the post into one log entry, and waits until it is saved. The post is then
// good only for Reset or Recycle. After an error some of it may be saved, and sending again is safe.
func (b *Batcher) Save(ctx context.Context, at command.Address, p *Post) (saved, duplicate int, err error) {
	repeated := p.order()
	if len(p.runs) == 0 {
		return 0, 0, nil
	}
	settled := make(chan struct{}, 1)
	s, err := b.Open(at, func() { signal(settled) })
	if err != nil {
		return 0, 0, err
	}
	defer s.Close()
	s.Add(time.Now(), p.runs...)
	if p.Patient && p.Len() < backlogItems {
		s.await(withOthers)
	} else {
		s.await(atOnce)
	}
	progress := s.Progress()
	for ; progress.Pending > 0; progress = s.Progress() {
		select {
		case <-settled:
		case <-ctx.Done():
			return 0, 0, countRefusal(apierr.New(apierr.Unavailable, "the reports were not confirmed in time: send them again"))
		}
	}
	if progress.Refusal != nil {
		return 0, 0, progress.Refusal
	}
	if repeated > 0 {
		duplicateReports.Add(float64(repeated))
	}
	return s.saved, s.duplicate + repeated, nil
}
