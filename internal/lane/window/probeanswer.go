package window

import (
	"encoding/binary"
	"errors"
	"slices"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lib/varint"
)

var errProbeAnswer = errors.New("a probe's answer is malformed")

// MarshalBinary is by hand because a gallery's lane sends thousands of outcomes for each probe, and CBOR would walk them by reflection.
func (a ProbeAnswer) MarshalBinary() ([]byte, error) {
	subtotals, size := append(subtotalsOf(a.counts), a.subtotals...), 512+24*(len(a.Outcomes)+len(a.Turnouts)+len(a.Witnesses))
	for _, s := range subtotals {
		size += len(s)
	}
	b := varint.AppendInts(make([]byte, 0, size), len(subtotals))
	for _, s := range subtotals {
		b = varint.AppendBytes(b, s)
	}
	b = varint.AppendInts(b, len(a.Outcomes))
	for i := range a.Outcomes {
		o := &a.Outcomes[i]
		b = varint.AppendBytes(varint.AppendBytes(varint.AppendBytes(b, o.From), o.Relay), o.By)
		b = varint.AppendInts(varint.AppendInts(b, o.Classes[:]...), o.Starved, o.Silent)
	}
	b = varint.AppendInts(b, len(a.Turnouts))
	for _, t := range a.Turnouts {
		b = varint.AppendInts(varint.AppendBytes(b, t.Relay), t.Compared, t.Affected, t.Moved, t.Stayed)
	}
	b = varint.AppendInts(b, len(a.Sources))
	for _, s := range a.Sources {
		b = varint.AppendBytes(varint.AppendBytes(b, s.Participant), s.Relay)
	}
	for _, h := range [...]*Histogram{&a.Onsets, &a.All, &a.Near} {
		for _, n := range h {
			b = binary.AppendUvarint(b, uint64(n))
		}
	}
	for _, list := range [...][]verdict.Witness{a.Witnesses, a.Named} {
		b = varint.AppendInts(b, len(list))
		for _, w := range list {
			if b = append(varint.AppendBytes(varint.AppendBytes(b, w.Session), w.Participant), 0); w.Affected {
				b[len(b)-1] = 1
			}
		}
	}
	return varint.AppendInts(binary.AppendUvarint(binary.AppendUvarint(b, a.Sum[0]), a.Sum[1]), a.Limit), nil
}

// UnmarshalBinary reads what MarshalBinary wrote.
func (a *ProbeAnswer) UnmarshalBinary(b []byte) error {
	r := varint.NewReader(b)
	var subtotals []subtotal
	for range r.Count() {
		subtotals = append(subtotals, slices.Clone(r.Bytes()))
	}
	all := string(r.Rest())
	text := func() string {
		size := len(r.Bytes())
		return all[len(all)-len(r.Rest())-size:][:size]
	}
	count := func() int { return int(r.Uint()) }
	*a = ProbeAnswer{subtotals: subtotals, Outcomes: make([]Outcome, r.Count())}
	for i := range a.Outcomes {
		o := &a.Outcomes[i]
		o.From, o.Relay, o.By = text(), text(), text()
		for class := range o.Classes {
			o.Classes[class] = count()
		}
		o.Starved, o.Silent = count(), count()
	}
	a.Turnouts = make([]Turnout, r.Count())
	for i := range a.Turnouts {
		a.Turnouts[i] = Turnout{Relay: text(), Compared: count(), Affected: count(), Moved: count(), Stayed: count()}
	}
	a.Sources = make([]Source, r.Count())
	for i := range a.Sources {
		a.Sources[i] = Source{text(), text()}
	}
	for _, h := range [...]*Histogram{&a.Onsets, &a.All, &a.Near} {
		for tick := range h {
			h[tick] = int32(count())
		}
	}
	for _, list := range [...]*[]verdict.Witness{&a.Witnesses, &a.Named} {
		*list = make([]verdict.Witness, r.Count())
		for i := range *list {
			(*list)[i] = verdict.Witness{Session: text(), Participant: text(), Affected: count() != 0}
		}
	}
	if a.Sum, a.Limit = (verdict.WitnessSum{r.Uint(), r.Uint()}), count(); r.Err() != nil || r.More() {
		return errProbeAnswer
	}
	return nil
}
