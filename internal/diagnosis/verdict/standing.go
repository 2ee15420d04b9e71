package verdict

// Waiting says what keeps a verdict provisional.
type Waiting struct {
	// Until is the time that the watermark has to pass.
	Until int64 `json:"until"`
	// Sessions counts those that owe reports before then. It is 0 if only time has to pass.
	Sessions int `json:"sessions"`
	// People has the first few of them: the complainant, the culprit, hosts and speakers come first.
	People []Awaited `json:"people"`
	// Relays are those whose other rooms the verdict reads, and whose own watermarks have not passed.
	Relays []string `json:"relays,omitempty"`
	// ReportedTo is when the complainant's newest report ends, or 0 if none of their sessions is open.
	ReportedTo int64 `json:"-"`
	// ReportedErr is by how many ms that may be off, as it is by seconds for a client without time exchanges.
	ReportedErr int64 `json:"-"`
	// OthersAge is how many ms old the oldest of what the verdict has read of other rooms may be. It is 0 if it has read none.
	OthersAge int64 `json:"-"`
}

// Awaited is someone who owes reports.
type Awaited struct {
	Participant string `json:"participant"`
	Name        string `json:"name,omitzero"`
	Session     string `json:"session"`
}

// Reading is the question that a verdict answers, which for free text is how it was read.
type Reading struct {
	// Text says the rest in words, with the times in Zone.
	Text        string `json:"text"`
	Room        string `json:"room"`
	Participant string `json:"participant"`
	Name        string `json:"name,omitzero"`
	From        int64  `json:"from"`
	To          int64  `json:"to"`
	Zone        string `json:"tz"`
	// Culprit is set if the ticket asked for the worst of one culprit's episodes.
	Culprit string `json:"culprit,omitzero"`
	// Complaint is what the ticket says went wrong, if it does. If it says several things, Complaints has them all.
	Complaint  Complaint   `json:"complaint,omitzero"`
	Complaints []Complaint `json:"complaints,omitempty"`
	// OtherTimes is set for free text.
	OtherTimes *OtherTimes `json:"other_times,omitzero"`
}

// OtherTimes is what the person lost in the same room outside the span that was read, so that a misread time shows.
type OtherTimes struct {
	// Episodes is in order of time.
	Episodes []OtherTime `json:"episodes"`
	// Searched has the parts of their stays that were looked at. Incomplete says that those may have more episodes.
	Searched   []Searched `json:"searched"`
	Incomplete bool       `json:"incomplete,omitzero"`
}

// Searched is a span in Unix ms.
type Searched struct {
	From int64 `json:"from"`
	To   int64 `json:"to"`
}

// OtherTime is an episode that has not been judged.
type OtherTime struct {
	Start int64 `json:"start"`
	End   int64 `json:"end"`
	// Text says the same in words, in the reading's zone.
	Text string `json:"text"`
}
