package command

import (
	"encoding/binary"
	"time"

	"example.com/freezeframe/internal/lane/notice"
	"example.com/freezeframe/internal/lib/varint"
	"example.com/freezeframe/report"
	"example.com/freezeframe/wire"
)

// Part is reports of one session that share a layout. A Reports command is a list of parts.
type Part struct {
	Address Address // Shard is not stored: the log is the shard's
	// LayoutHash names the rows' layout. Layout, its binary form, may be left out
	// once a part that held it was accepted as the session's latest.
	LayoutHash uint64
	Layout     []byte
	// Rows holds validated rows, each after its length as a uvarint. See AppendRow. Compress puts runs among them: see NextItem.
	Rows    []byte
	Dropped []report.SeqRange
	// Begins says that the part before, though of the same session, is of another request. A request is refused whole, and alone.
	Begins bool
	// Opener is the first report of the part's stream, while its gateway does not know whether that was refused.
	// If it is of a second stay, so is this part, though its own seqs may not show it.
	Opener Opener
}

// Opener names a report by its seq and its t. The zero value is none.
type Opener struct{ Seq, T int64 }

// These are stored above the bits of a part's slot.
const (
	beginsFlag = 1 << (32 + iota)
	openerFlag
)

// Inquires reports whether the part brings nothing, and only asks what is saved of its session.
func (p *Part) Inquires() bool { return len(p.Rows) == 0 && len(p.Dropped) == 0 }

// Status is what became of a part.
type Status byte

// The statuses. With any but Accepted, none of the part is acknowledged.
const (
	Accepted       Status = iota
	NeedLayout            // the session's latest layout is another: send the part again with Layout
	UnknownSession        // the room was erased or has expired
	Scattered             // the session has too many gaps in seq: the client must fill some
	Malformed
	Unkept // a report is of a time that had expired before the retention was lengthened
	Reused // a report has a saved seq, and is of a later stay
	Told   // the part was an inquiry, and Holding answers it
	// Unannounced says that the session has late reports, of which the owner of their votes cannot be told.
	Unannounced
	// LostSession says that a vouch or a restore has lost the registration. From cluster version 8.
	LostSession
)

// awaitsFlag, in an outcome's status, says that its Awaits follows.
const awaitsFlag = 0x40

// Outcome is the result of one part.
type Outcome struct {
	Status           Status
	Saved, Duplicate int
	// Awaits has the owners that the shard must tell of the session's late reports before the outcome may be passed on.
	Awaits notice.Owners
	// Seq is the report that is Unkept, and KeptFrom the time that it lies before.
	Seq, KeptFrom int64
	// Holding comes with Told. It acknowledges those reports, just as counting them as duplicates would.
	Holding *wire.Saved
}

// BeforeKept ends a sentence on what is refused for its time.
func BeforeKept(keptFrom int64) string {
	return "before " + time.UnixMilli(keptFrom).UTC().Format(time.RFC3339) + ", from when reports are kept: a longer retention does not bring back a time that has expired"
}

// NewReports starts a Reports command in buf, for AppendPart.
func NewReports(buf []byte) []byte { return append(buf[:0], Version, byte(KindReports)) }

// AppendRow adds one row's binary form to a part's Rows.
func AppendRow(rows, row []byte) []byte { return varint.AppendBytes(rows, row) }

// AppendPart adds a part to a Reports command.
func AppendPart(dst []byte, p *Part) []byte {
	slot := uint64(p.Address.Slot)
	if p.Begins {
		slot |= beginsFlag
	}
	if p.Opener.T != 0 {
		slot |= openerFlag
	}
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, p.Address.Lane), slot)
	if slot&openerFlag != 0 {
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(p.Opener.Seq)), uint64(p.Opener.T))
	}
	dst = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(dst, p.Address.Check), p.LayoutHash)
	dst = binary.AppendUvarint(varint.AppendBytes(varint.AppendBytes(dst, p.Layout), p.Rows), uint64(len(p.Dropped)))
	for _, d := range p.Dropped {
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(d.First())), uint64(d.Last()))
	}
	return dst
}

// Decode reads the first part of a Reports command's body, which p then aliases.
func (p *Part) Decode(body []byte) (rest []byte, err error) {
	lane, at := varint.At(body, 0)
	slot, at := varint.At(body, at)
	var seq, t uint64
	if slot&openerFlag != 0 {
		seq, at = varint.At(body, at)
		t, at = varint.At(body, at)
	}
	p.Begins, p.Opener = slot&beginsFlag != 0, Opener{int64(seq), int64(t)}
	if at+4+8 > len(body) {
		return nil, varint.ErrMalformed
	}
	p.Address.Lane, p.Address.Slot, p.Address.Check = lane, uint32(slot), binary.LittleEndian.Uint32(body[at:])
	p.LayoutHash = binary.LittleEndian.Uint64(body[at+4:])
	p.Layout, at = varint.BytesAt(body, at+4+8)
	p.Rows, at = varint.BytesAt(body, at)
	dropped, at := varint.At(body, at)
	for p.Dropped = p.Dropped[:0]; dropped > 0 && at <= len(body); dropped-- {
		var first, last uint64
		first, at = varint.At(body, at)
		last, at = varint.At(body, at)
		p.Dropped = append(p.Dropped, report.SeqRange{int64(first), int64(last)})
	}
	if at > len(body) {
		return nil, varint.ErrMalformed
	}
	return body[at:], nil
}

// AppendOutcome adds to a Reports command's result, which has an outcome for each part, in order.
func AppendOutcome(dst []byte, o Outcome) []byte {
	if o.Awaits == 0 {
		dst = append(dst, byte(o.Status))
	} else {
		dst = binary.AppendUvarint(append(dst, byte(o.Status|awaitsFlag)), uint64(o.Awaits))
	}
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(o.Saved)), uint64(o.Duplicate))
	if o.Status == Unkept {
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(o.Seq)), uint64(o.KeptFrom))
	}
	if o.Status == Told {
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(o.Holding.First)), uint64(o.Holding.Next))
		dst = binary.AppendUvarint(dst, uint64(o.Holding.LatestT))
	}
	return dst
}

// NextOutcome splits the first outcome off a Reports command's result.
func NextOutcome(result []byte) (o Outcome, rest []byte, err error) {
	r := varint.NewReader(result)
	o.Status = Status(r.Uint())
	if o.Status&awaitsFlag != 0 {
		o.Status, o.Awaits = o.Status&^awaitsFlag, notice.Owners(r.Uint())
	}
	o.Saved, o.Duplicate = int(r.Uint()), int(r.Uint())
	if o.Status == Unkept {
		o.Seq, o.KeptFrom = int64(r.Uint()), int64(r.Uint())
	}
	if o.Status == Told {
		o.Holding = &wire.Saved{First: int64(r.Uint()), Next: int64(r.Uint()), LatestT: int64(r.Uint())}
	}
	return o, r.Rest(), r.Err()
}

// HasReports reports whether an entry is or holds a Reports command, in any of its forms.
func HasReports(entry []byte) bool {
	if len(entry) < 2 {
		return false
	}
	kind := Kind(entry[1])
	return kind == KindReports || kind == KindCompressedReports || kind == KindDelivery || kind == KindBundle && anyBundled(entry, HasReports)
}
