package ticketparse

import "slices"

// takeFiling takes out a form's field for when it was sent, "Submitted: 3 Jan 21:04", and returns it as a Date header's time.
// A form that has been added to, or that counts minutes back from a clock in an unknown zone, keeps the field and so is asked about.
func (m *message) takeFiling() *option {
	if m.find(postscript, again, answer) != nil || len(m.moments) != 2 || slices.ContainsFunc(m.moments, func(o *moment) bool { return o.clock == nil }) {
		return nil
	}
	for i, o := range m.moments {
		value := o.extent
		for m.token(value.first).pause != colon && m.token(value.first).pause < stop && (m.token(value.first-1).used || m.token(value.first-1).is(at)) {
			value.first--
		}
		for m.token(value.end).used && m.token(value.end).pause < stop && m.token(value.end).opener != '|' {
			value.end++
		}
		label, after := m.token(value.first-1), m.token(value.end)
		if !label.is(filed) || !label.labels || label.pause != newLine && label.opener != '|' || after.pause != newLine && after.opener != '|' {
			continue
		}
		within := func(d *day) bool { return d.first >= value.first && d.end <= value.end }
		sent := m.asSent(o, slices.DeleteFunc(slices.Clone(m.days), func(d *day) bool { return !within(d) }))
		if sent != nil {
			m.moments, m.days, label.used = slices.Delete(m.moments, i, i+1), slices.DeleteFunc(m.days, within), true
		}
		return sent
	}
	return nil
}
