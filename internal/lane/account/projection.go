package account

import (
	"example.com/freezeframe/internal/diagnosis/symptom"
	"example.com/freezeframe/report"
)

// ProjectedOver is the most received tracks that a report keeps under projection. With so few, it would save little.
const ProjectedOver = 8

// Projector cuts reports down to what the rules read of anybody but the complainant: all but the received
// tracks, and of those only whether there were any, and whether anything arrived. One track can show that.
// In a gallery, where everybody is a sender, it leaves a twentieth.
//
// The zero value is ready.
type Projector struct {
	projections map[projected]*projection
	byEncoded   map[string]*report.Layout
	in, out     report.Row
	bytes       []byte
	// plain is the projection of the latest plain row's layout.
	plain struct {
		of *report.Layout
		to *projection
	}
}

// projected is a layout, and the received track that is kept of it.
type projected struct {
	layout *report.Layout
	track  int
}

type projection struct {
	layout *report.Layout
	// columns says where each value is in a row of the whole layout.
	columns []report.Num
}

// Row returns the projection of a report, whose bytes are its own.
func (p *Projector) Row(whole Row) Row {
	if len(whole.Layout.Shape.Received) <= ProjectedOver {
		whole.Bytes = p.keep(append(p.spare(len(whole.Bytes)), whole.Bytes...))
		return whole
	}
	if err := p.in.Decode(whole.Bytes, whole.Layout.Columns); err != nil {
		panic("account: a row does not decode: " + err.Error())
	}
	whole.Layout, whole.Bytes = p.Decoded(whole.Layout, &p.in)
	return whole
}

// Decoded is Row for a row that is decoded already.
func (p *Projector) Decoded(layout *report.Layout, row *report.Row) (*report.Layout, []byte) {
	if len(layout.Shape.Received) > ProjectedOver {
		to := p.projection(projected{layout, telling(layout, row)})
		p.out.Head, p.out.Values = row.Head, p.out.Values[:0]
		for _, column := range to.columns {
			p.out.Values = append(p.out.Values, row.At(column))
		}
		layout, row = to.layout, &p.out
	}
	return layout, p.Whole(row)
}

// Whole returns the bytes of a row that is not cut.
func (p *Projector) Whole(row *report.Row) []byte {
	const usualHeadBytes = 64
	return p.keep(row.Append(p.spare(usualHeadBytes + 2*len(row.Values))))
}

// spare and keep give many rows one allocation.
func (p *Projector) spare(size int) []byte {
	const chunkBytes = 2 << 10
	if cap(p.bytes) < size {
		p.bytes = make([]byte, 0, max(size, chunkBytes))
	}
	return p.bytes
}

func (p *Projector) keep(row []byte) []byte {
	p.bytes = row[len(row):]
	return row[:len(row):len(row)]
}

// telling returns the first track on which something arrived, or else the first on which nothing did, or else the first.
func telling(layout *report.Layout, row *report.Row) int {
	dark := -1
	for i := range layout.Shape.Received {
		t := &layout.Shape.Received[i]
		if t.EverPaused() || !symptom.Legible(t) {
			continue
		}
		sample := symptom.Sample{Kind: t.Kind, Dur: row.Duration(), Packets: row.At(t.Packets), Arrived: row.At(t.FramesReceived), Decoded: row.At(t.FramesDecoded)}
		if !sample.Dark() {
			return i
		}
		if dark < 0 {
			dark = i
		}
	}
	return max(0, dark)
}

func (p *Projector) projection(of projected) *projection {
	if known := p.projections[of]; known != nil {
		return known
	}
	if p.projections == nil {
		p.projections, p.byEncoded = map[projected]*projection{}, map[string]*report.Layout{}
	}
	shape := of.layout.Shape
	shape.Received = shape.Received[of.track:][:1]
	encoded := report.AppendLayout(nil, &shape)
	layout := p.byEncoded[string(encoded)]
	if layout == nil {
		var err error
		layout, err = report.ParseLayout(encoded)
		if err != nil {
			panic("account: part of a layout is not one: " + err.Error())
		}
		p.byEncoded[layout.Encoded] = layout
	}
	// A shape's numbers are their own places in a row.
	var places report.Row
	places.Set(&shape)
	p.projections[of] = &projection{layout, places.Values}
	return p.projections[of]
}
