package report

// Role is what a session is in its room.
type Role string

// The roles.
const (
	Host    Role = "host"
	Speaker Role = "speaker"
	Viewer  Role = "viewer"
)

// Session is one participant's stay in one room. Its times are on the backend's clock.
type Session struct {
	ID          string `json:"session"`
	Participant string `json:"participant"`
	Name        string `json:"name,omitzero"`
	Role        Role   `json:"role,omitzero"`
	JoinedAt    int64  `json:"joined_at,omitzero"`
	LeftAt      int64  `json:"left_at,omitzero"`
	Tags        Tags   `json:"tags,omitzero"`
	Remark
}

// MayName reports whether the session has a text that an erasure of the person's name must take.
func (s *Session) MayName() bool { return s.Name != "" || s.LeftReason != "" }

// Unname takes those texts. A left_reason is free text, and so may hold the name.
func (s *Session) Unname() { s.Name, s.LeftReason = "", "" }

// Remark is what a backend may say of a session at any time, as it may LeftAt. No finding depends on it.
type Remark struct {
	// LeftReason is the platform's own word for why the stay ended.
	LeftReason string `json:"left_reason,omitzero"`
	// Measured is false if the session's player cannot report.
	Measured Flag `json:"measured,omitzero"`
}

// UnmeasuredStay, in ms, is for how long an unmeasured session with no left_at is taken to be in its room.
const UnmeasuredStay = 4 * 3_600_000

// Unmeasured reports whether the session's player cannot report, so that it owes nothing.
func (r Remark) Unmeasured() bool { return r.Measured == False }

// Tells reports whether the remark has anything to keep. A session is measured unless it says otherwise.
func (r Remark) Tells() bool { return r.LeftReason != "" || r.Unmeasured() }

// Then returns what stands after a later remark. The latest reason does, and an unmeasured session stays so, since the watermark has not waited for it.
func (r Remark) Then(later Remark) Remark {
	if later.LeftReason != "" {
		r.LeftReason = later.LeftReason
	}
	if later.Unmeasured() {
		r.Measured = False
	}
	return r
}
