package verdict

import (
	"slices"
	"strings"
)

// Observation is something that the reports show about a person, and that is no episode. It is not in the digest.
type Observation struct {
	Kind     ObservationKind `json:"kind"`
	Start    int64           `json:"start"`
	End      int64           `json:"end"`
	Sentence string          `json:"sentence"`
	// Side and Culprit are set only where the witnesses show them.
	Side    Side   `json:"side,omitzero"`
	Culprit string `json:"culprit,omitzero"`
}

// ObservationsBeside returns those that the verdict's sentence does not tell of.
func (v *Verdict) ObservationsBeside() []Observation {
	told := strings.ToLower(v.Sentence)
	return slices.DeleteFunc(slices.Clone(v.Observations), func(o Observation) bool {
		return strings.Contains(told, strings.ToLower(strings.TrimSuffix(o.Sentence, ".")))
	})
}

// ObservationKind says what was observed.
type ObservationKind string

// The kinds of observation.
const (
	NeverConnected   ObservationKind = "never-connected"
	NoReports        ObservationKind = "no-reports"
	Rejoined         ObservationKind = "rejoined"
	Removed          ObservationKind = "removed"
	SenderAbsent     ObservationKind = "sender-absent"
	Muted            ObservationKind = "muted"
	NotSending       ObservationKind = "not-sending"
	NotForwarded     ObservationKind = "not-forwarded"
	SilentMicrophone ObservationKind = "silent-microphone"
	NotPlayed        ObservationKind = "not-played"
	Delay            ObservationKind = "delay"
	Meanwhile        ObservationKind = "meanwhile"
)

// Complaint is what a customer says went wrong. It chooses what a verdict says first, and changes no finding.
type Complaint string

// The complaints.
const (
	OfFreeze       Complaint = "freeze"
	OfNoSound      Complaint = "no-sound"
	OfNotHeard     Complaint = "not-heard"
	OfNotSeen      Complaint = "not-seen"
	OfBlur         Complaint = "blur"
	OfDelay        Complaint = "delay"
	OfFailedJoin   Complaint = "failed-join"
	OfBeingDropped Complaint = "dropped"
	OfLipSync      Complaint = "lip-sync"
	OfEcho         Complaint = "echo"
	// OfOther stands for words in which none of the others was recognised.
	OfOther Complaint = "other"
)

// Complaints lists them all.
var Complaints = []Complaint{OfFreeze, OfNoSound, OfNotHeard, OfNotSeen, OfBlur, OfDelay, OfFailedJoin, OfBeingDropped, OfLipSync, OfEcho, OfOther}

// Known reports whether it is one of the Complaints.
func (c Complaint) Known() bool { return slices.Contains(Complaints, c) }

// ComplaintList is a ticket's complaints in order, joined by commas. That is how an address has them, and it can be a key.
type ComplaintList string

// ListOf joins some complaints.
func ListOf(complaints []Complaint) ComplaintList {
	var names []string
	for _, c := range complaints {
		names = append(names, string(c))
	}
	return ComplaintList(strings.Join(names, ","))
}

// Each returns its complaints, each once. It stops at the first that is not known, and reports whether all were.
func (l ComplaintList) Each() (complaints []Complaint, known bool) {
	if l == "" {
		return nil, true
	}
	for name := range strings.SplitSeq(string(l), ",") {
		c := Complaint(name)
		if !c.Known() {
			return complaints, false
		}
		if !slices.Contains(complaints, c) {
			complaints = append(complaints, c)
		}
	}
	return complaints, true
}
