package record

import "encoding/json"

// View stands for a verdict, a timeline or a moment.
type View struct {
	Reports []int `json:"reports,omitzero"`
	// Fields has a hash of each field that depends on the sessions and reports alone.
	Fields map[string]uint32 `json:"fields"`
}

// ReadView sums up the JSON of one of them.
func ReadView(text []byte) (View, error) {
	var census struct{ Reports []int }
	var fields map[string]any
	if err := json.Unmarshal(text, &census); err != nil {
		return View{}, err
	}
	if err := json.Unmarshal(text, &fields); err != nil {
		return View{}, err
	}
	// These also depend on when or how one asks, on left_at, or on reports far from the span.
	for _, name := range []string{"watermark", "expected", "present", "leaves", "extent", "status", "coverage", "late", "waiting", "earlier", "sentence", "reading"} {
		delete(fields, name)
	}
	if person, ok := fields["person"].(map[string]any); ok {
		delete(person, "stays")
	}
	v := View{Reports: census.Reports, Fields: map[string]uint32{}}
	for name, value := range fields {
		hash, err := hashOf(value)
		if err != nil {
			return View{}, err
		}
		v.Fields[name] = hash
	}
	return v, nil
}
