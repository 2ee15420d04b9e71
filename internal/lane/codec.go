package lane

import (
	"encoding/binary"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/ledger"
	"example.com/freezeframe/internal/lane/watermark"
	"example.com/freezeframe/internal/lib/cborenc"
	"example.com/freezeframe/internal/lib/varint"
	"example.com/freezeframe/report"
)

// record is a session as it is stored. Records are written at every seal, so they are coded by hand.
type record struct {
	session
	frontier, moved int64
	remark          report.Remark
	// layout, like that of a waitingState, is one more than an index in State.Layouts, or 0.
	layout  int64
	waiting []waitingState
}

// disorder is the part of a record that few sessions have.
type disorder struct {
	_       struct{} `cbor:",toarray"`
	Earlier []ledger.Run
	Dropped []report.SeqRange
	Stamps  []clock.Stamp
	Waiting []waitingState
}

// coder reads or writes records, so that their fields are listed once.
type coder struct {
	reading, failed bool
	data            []byte
	at              int    // while reading
	scratch         []byte // while writing
}

// number codes a number as its distance from one that is near it, and that was coded before.
func (c *coder) number(n *int64, near int64) {
	if !c.reading {
		c.data = binary.AppendVarint(c.data, *n-near)
		return
	}
	zigzag, next := varint.At(c.data, c.at)
	c.at, c.failed = min(next, len(c.data)), c.failed || next > len(c.data)
	*n = near + varint.Signed(zigzag)
}

// bytes codes bytes after their length. It aliases what it reads.
func (c *coder) bytes(b *[]byte) {
	size := int64(len(*b))
	c.number(&size, 0)
	switch {
	case !c.reading:
		c.data = append(c.data, *b...)
	case uint64(size) > uint64(len(c.data)-c.at):
		c.failed = true
	default:
		*b, c.at = c.data[c.at:c.at+int(size)], c.at+int(size)
	}
}

const (
	flagTipLast = 1 << iota
	flagSettled
	flagSteady
	flagFinished
	flagDisorder
	flagWaiting
	flagBits = iota
)

// recordHead is as much of a record as a lane needs of a session that stays packed.
type recordHead struct {
	slot, flags, heard, frontier, leftAt int64
	remark                               report.Remark
}

func (h *recordHead) layout() int64 { return h.flags >> flagBits }

func (c *coder) head(h *recordHead, base int64) {
	c.number(&h.slot, 0)
	c.number(&h.flags, 0)
	c.leaving(h)
	c.number(&h.heard, base)
	if h.flags&flagSettled != 0 {
		h.frontier = ledger.Settled
	} else {
		c.number(&h.frontier, h.heard)
	}
}

// remarked stands in the place of a left_at, which is never negative, to say that a remark comes before it. The flags have no bit to spare.
const remarked = -1

// leaving codes left_at and, if there is one, the remark.
func (c *coder) leaving(h *recordHead) {
	first := h.leftAt
	if h.remark != (report.Remark{}) {
		first = remarked
	}
	if c.number(&first, 0); first != remarked {
		h.leftAt, h.remark = first, report.Remark{}
		return
	}
	reason, measured := []byte(h.remark.LeftReason), int64(h.remark.Measured)
	c.bytes(&reason)
	c.number(&measured, 0)
	c.number(&h.leftAt, 0)
	h.remark = report.Remark{LeftReason: string(reason), Measured: report.Flag(measured)}
}

// record codes a record whose times are near a base.
func (c *coder) record(r *record, base int64) {
	l, run, tipErr := &r.ledger, &r.ledger.Tip, int64(r.tipErr)
	h := recordHead{slot: int64(r.slot), heard: r.heard, frontier: r.frontier, leftAt: r.leftAt, remark: r.remark, flags: r.layout<<flagBits | int64(
		flagIf(r.tipLast, flagTipLast)|flagIf(r.frontier == ledger.Settled, flagSettled)|flagIf(r.steady, flagSteady)|
			flagIf(l.Finished(), flagFinished)|flagIf(l.Gaps() > 0 || r.loose != nil, flagDisorder)|flagIf(len(r.waiting) > 0, flagWaiting))}
	c.head(&h, base)
	c.number(&run.First, 0)
	c.number(&run.Next, 0)
	c.number(&run.End, h.heard)
	c.number(&run.Start, run.End-run.Next*report.DefaultDur)
	c.number(&r.registered, run.Start)
	c.number(&tipErr, 0)
	c.number(&run.Reach, run.End-tipErr)
	c.number(&r.tipT, run.End)
	c.number(&l.Dur, report.DefaultDur)
	c.number(&l.Total, int64(flagIf(h.flags&flagTipLast != 0, uint64(run.Next))))
	c.number(&l.Ends.From, run.Start+report.DefaultDur)
	c.number(&l.Ends.To, run.End)
	if h.flags&flagDisorder != 0 {
		c.disorder(r)
	}
	c.peak(r)
	c.binding(r, h.heard)
	r.slot, r.heard, r.frontier, r.leftAt, r.layout = uint32(h.slot), h.heard, h.frontier, h.leftAt, h.layout()
	r.tipErr, r.tipLast, r.steady, r.remark = int32(tipErr), h.flags&flagTipLast != 0, h.flags&flagSteady != 0, h.remark
}

// peak codes a field that records from before release 4.0.0 lack.
func (c *coder) peak(r *record) {
	if !c.reading || c.at < len(c.data) {
		r.peakT = r.latestT()
		c.number(&r.peakT, r.tipT)
		return
	}
	if r.loose != nil {
		for _, stamp := range r.loose.Stamps {
			r.peakT = max(r.peakT, stamp.T)
		}
	}
	r.peakT = r.latestT() + steppedBack
}

// binding codes the end of a record. It is left out if it is zero, as in every record from before release 4.0.0.
func (c *coder) binding(r *record, near int64) {
	more := func(stored bool) bool { return c.reading && c.at < len(c.data) || !c.reading && stored }
	gateway := int64(r.gateway)
	if more(gateway != 0 || r.moved != 0) {
		c.number(&gateway, 0)
	}
	if more(r.moved != 0) {
		c.number(&r.moved, near)
	}
	r.gateway = watermark.Gateway(gateway)
}

func (c *coder) disorder(r *record) {
	var packed []byte
	d := disorder{Earlier: r.ledger.Earlier, Dropped: r.ledger.Dropped, Waiting: r.waiting}
	if !c.reading {
		if r.loose != nil {
			d.Stamps = r.loose.Stamps
		}
		packed = cborenc.Marshal(&d)
	}
	c.bytes(&packed)
	if !c.reading {
		return
	}
	c.failed = c.failed || cborenc.Unmarshal(packed, &d) != nil
	r.ledger.Earlier, r.ledger.Dropped, r.waiting = d.Earlier, d.Dropped, d.Waiting
	if len(d.Stamps)+len(d.Waiting) > 0 {
		r.loose = &loose{Stamps: d.Stamps}
	}
}

// framed codes a record after its length.
func (c *coder) framed(r *record, base int64) {
	inner := coder{reading: c.reading}
	if !c.reading {
		inner.data = c.scratch[:0]
		inner.record(r, base)
		c.scratch = inner.data
	}
	c.bytes(&inner.data)
	if c.reading {
		inner.record(r, base)
		c.failed = c.failed || inner.failed
	}
}

// framedHead reads the head of what framed wrote, and passes over the rest.
func (c *coder) framedHead(h *recordHead, base int64) {
	inner := coder{reading: true}
	c.bytes(&inner.data)
	inner.head(h, base)
	c.failed = c.failed || inner.failed
}
