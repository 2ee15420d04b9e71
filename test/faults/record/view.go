package record

import (
	"encoding/json"
	"slices"
	"strings"
)

// View stands for an answer about a room: a verdict, a timeline, a list of names and so on.
type View struct {
	Reports []int `json:"reports,omitzero"`
	// Fields has a hash of each field that depends on the sessions and reports alone.
	Fields map[string]uint32 `json:"fields"`
	// Episodes has a page's own in full, so that a difference shows which side is wrong.
	Episodes []any `json:"episodes,omitzero"`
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
	for _, name := range []string{"watermark", "expected", "present", "leaves", "extent", "status", "coverage", "late", "waiting", "earlier", "sentence", "reading", "stays", "incident", "everybody"} {
		delete(fields, name)
	}
	if person, ok := fields["person"].(map[string]any); ok {
		delete(person, "stays")
		delete(person, "status")
		delete(person, "watermark")
	}
	forgetIncidents(fields)
	forgetSilence(fields)
	forgetMissing([]any{fields["everyone"], fields["relays"], fields["tracks"]})
	v := View{Reports: census.Reports, Fields: map[string]uint32{}}
	v.Episodes, _ = fields["episodes"].([]any)
	for name, value := range fields {
		hash, err := hashOf(value)
		if err != nil {
			return View{}, err
		}
		v.Fields[name] = hash
	}
	return v, nil
}

// forgetSilence takes out the observations on reports that have not come, which depend on when one asks and on left_at.
func forgetSilence(fields map[string]any) {
	observations, _ := fields["observations"].([]any)
	observations = slices.DeleteFunc(observations, func(o any) bool {
		observation, _ := o.(map[string]any)
		return observation["kind"] == "meanwhile" || observation["kind"] == "no-reports"
	})
	if delete(fields, "observations"); len(observations) > 0 {
		fields["observations"] = observations
	}
}

// forgetMissing takes out of a timeline's rows their shares of "expected", which depends on when one asks.
func forgetMissing(rows any) {
	switch rows := rows.(type) {
	case []any:
		for _, row := range rows {
			forgetMissing(row)
		}
	case map[string]any:
		delete(rows, "missing")
		forgetMissing(rows["relays"])
	}
}

// forgetIncidents takes out of a verdict what an incident of its time changes, as that is judged a little later: whether it clears
// a relay whose viewers mostly lost the stream, or the sender before a relay that it blames.
func forgetIncidents(verdict map[string]any) {
	forget := func(party map[string]any, side string) {
		if party["state"] != "cleared" && party["state"] != "unknown" {
			return
		}
		party["state"] = "not blamed"
		reasons, _ := verdict["ruled_out"].([]any)
		verdict["ruled_out"] = append([]any{}, slices.DeleteFunc(reasons, func(r any) bool {
			reason, _ := r.(map[string]any)
			return reason["side"] == side
		})...)
	}
	picture, _ := verdict["picture"].(map[string]any)
	if sender, _ := picture["sender"].(map[string]any); verdict["side"] == "relay" {
		forget(sender, "sender")
	}
	relays, _ := picture["relays"].([]any)
	for _, each := range relays {
		relay, _ := each.(map[string]any)
		affected, _ := relay["affected"].(float64)
		if compared, _ := relay["compared"].(float64); 2*affected > compared {
			forget(relay, "relay")
		}
	}
}

// Witness is one of a verdict's witnesses.
type Witness struct {
	Session     string `json:"session"`
	Participant string `json:"participant"`
	Affected    bool   `json:"affected"`
}

// WitnessView sums up what witnesses.csv and a verdict with all its witnesses have in common.
func WitnessView(digest string, witnesses []Witness) (View, error) {
	text, err := json.Marshal(map[string]any{"digest": digest, "witnesses": append([]Witness{}, witnesses...)})
	if err != nil {
		return View{}, err
	}
	return ReadView(text)
}

// ReadVerdict reads the JSON of a verdict on a room whose sessions' ids all begin with "s-".
func ReadVerdict(text []byte) (v Verdict, err error) {
	var whole struct {
		Verdict
		Sentence  string
		Witnesses []Witness
	}
	err = json.Unmarshal(text, &whole)
	v = whole.Verdict
	v.Gap = strings.Contains(whole.Sentence, "out of reach")
	v.Changed = strings.Contains(whole.Sentence, "has changed since it was final")
	for _, w := range whole.Witnesses {
		if !strings.HasPrefix(w.Session, "s-") {
			v.Strangers = append(v.Strangers, w.Session+" "+w.Participant)
		}
	}
	return v, err
}
