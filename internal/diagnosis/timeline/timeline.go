// Package timeline shows a room step by step. Its types are the API's JSON: each
// column is an array with one value for each step of the grid.
//
// Missing is never shown as healthy: a count has its total beside it, and an unknown number is null.
package timeline

import (
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/report"
)

// Timeline is a room over a span.
type Timeline struct {
	Room string `json:"room"`
	Grid
	// Extent is the time from the room's first join to its latest report.
	Extent    clock.Span `json:"extent"`
	Watermark int64      `json:"watermark"`
	Census
	Media
	Episodes []verdict.Shared `json:"episodes"`
	// EpisodesOmitted says that finding them would have held up the rest. They can be asked for alone.
	EpisodesOmitted bool `json:"episodes_omitted,omitzero"`
	// OtherRoomsMissing says that other rooms on the relays were out of reach or have expired, so an episode may lack its blame.
	OtherRoomsMissing bool `json:"other_rooms_missing,omitzero"`
	// Person is set if the request named one.
	Person *Person `json:"person,omitzero"`
}

// Media is how a room's tracks fared, at both their ends.
type Media struct {
	// Everyone is the audience of any track.
	Everyone Audience `json:"everyone"`
	// Estimated says that the room is too large to be counted session by session. Each audience is then that of the step's
	// worst second, by what single reports show. A relay has that of the track that fared worst on it, and Everyone is their sum.
	Estimated bool `json:"estimated"`
	// Tracks has the most watched first. MoreTracks counts those left out.
	Tracks     []Track `json:"tracks"`
	MoreTracks int     `json:"more_tracks,omitzero"`
	// MoreRelays counts those that are not listed. Their viewers are in the tracks' own columns.
	MoreRelays int `json:"more_relays,omitzero"`
	// Relays has the audience of any track on each relay.
	Relays []Relay `json:"relays"`
	// Senders has each session of the people whose tracks are listed.
	Senders []Uplink `json:"senders"`
}

// Audience counts the sessions that were watching in each step, and those of them that were hit. Where Watching is 0, nothing is known.
type Audience struct {
	Watching []int `json:"watching"`
	Hit      []int `json:"hit"`
	// Quiet counts those who got nothing while the sender had the track off, or gave no report to say.
	Quiet []int `json:"quiet"`
	// Missing estimates the reports that they owe, as a Census does for the room. It is left out if there are none.
	Missing []int `json:"missing,omitzero"`
}

// Track is one stream and its audience, in all and, if that was asked for, on each relay.
type Track struct {
	Track string      `json:"track"`
	From  string      `json:"from"`
	Name  string      `json:"name,omitzero"` // the sender's
	Kind  report.Kind `json:"kind"`
	Audience
	Relays []Relay `json:"relays,omitzero"`
}

// Relay is the audience that is attached to one relay.
type Relay struct {
	Relay string `json:"relay"`
	Audience
}

// Uplink is one session's own account of its connection and of what it sent.
type Uplink struct {
	Session     string      `json:"session"`
	Participant string      `json:"participant"`
	Name        string      `json:"name,omitzero"`
	Role        report.Role `json:"role,omitzero"`
	// Relays are those that it was attached to, in order.
	Relays []string `json:"relays"`
	// Reports counts those that end in the step.
	Reports []int `json:"reports"`
	// Kbps is the step's lowest and RTT its highest. Packets and Lost are sums over the tracks sent.
	Kbps    []report.Num `json:"uplink_kbps"`
	RTT     []report.Num `json:"rtt_ms"`
	Packets []report.Num `json:"packets"`
	Lost    []report.Num `json:"lost"`
	// These count the step's reports with an encoder held back, a track muted, and the app in the background.
	Limited []int `json:"limited"`
	Muted   []int `json:"muted"`
	Hidden  []int `json:"hidden"`
	// Off says when each track that it sent was switched off, or had nothing to send.
	Off map[string][]clock.Span `json:"off"`
	// Starved says when a picture made few of its usual frames or a source gave nothing, which its audience's counts may not show.
	Starved []clock.Span `json:"-" cbor:"starved,omitempty"`
	// Unmade has those of the times that are a camera's, by track. All who watched it then were hit.
	Unmade map[string][]clock.Span `json:"-" cbor:"unmade,omitempty"`
	// Failing says, for each track that was ever off, when the sender's reports show it on and in trouble.
	Failing map[string][]clock.Span `json:"-" cbor:"failing,omitempty"`
	// Joined is when the session did.
	Joined int64 `json:"-" cbor:"joined,omitempty"`
}

// Person is one participant over a span: the complainant, or any witness.
type Person struct {
	Room        string      `json:"room"`
	Participant string      `json:"participant"`
	Name        string      `json:"name,omitzero"`
	Role        report.Role `json:"role,omitzero"`
	Grid
	// Status is that of a verdict on the same span.
	Status    verdict.Status `json:"status"`
	Watermark int64          `json:"watermark"`
	// Stays has all their sessions in the room.
	Stays []Stay `json:"stays"`
	// Reports counts those that end in the step, from all their sessions.
	Reports []int `json:"reports"`
	// MissingMs is the time of their stays in the step on which their reports are missing. It is absent if there is none.
	MissingMs []int64 `json:"missing_ms,omitzero"`
	// LostMs is the picture or speech lost in the step on their worst stream.
	LostMs   []report.Num      `json:"lost_ms"`
	Streams  []Stream          `json:"streams"`
	Sessions []Uplink          `json:"sessions"`
	Episodes []verdict.Episode `json:"episodes"`
}

// Stay is one session's time in the room. Left is absent while nothing says that it has.
type Stay struct {
	Session string `json:"session"`
	Joined  int64  `json:"joined_at"`
	Left    int64  `json:"left_at,omitzero"`
}

// Stream is what a person received of one track.
type Stream struct {
	Track string      `json:"track"`
	From  string      `json:"from"`
	Kind  report.Kind `json:"kind"`
	// LostMs is picture or speech lost, as the rules see it. Jitter is the step's highest, and the others are sums.
	LostMs  []report.Num `json:"lost_ms"`
	Packets []report.Num `json:"packets"`
	Lost    []report.Num `json:"lost"`
	Frames  []report.Num `json:"frames_decoded"`
	Jitter  []report.Num `json:"jitter_ms"`
}

// Moment is a room in one second. Its columns have one value each.
type Moment struct {
	Room string `json:"room"`
	Grid
	Watermark int64 `json:"watermark"`
	Census
	Media
	// HitCount counts the sessions that were hit, and Hit lists the first of them by session id. So it is with the fine,
	// which are not listed if the counts are estimated.
	HitCount  int       `json:"hit_count"`
	Hit       []Witness `json:"hit"`
	FineCount int       `json:"fine_count"`
	Fine      []Witness `json:"fine"`
}

// Witness is a session that was watching in a Moment, and any tracks that it lost.
type Witness struct {
	Session     string   `json:"session"`
	Participant string   `json:"participant"`
	Name        string   `json:"name,omitzero"`
	Relay       string   `json:"relay,omitzero"`
	Tracks      []string `json:"tracks"`
}

// Episodes is a room's shared episodes in a span.
type Episodes struct {
	Room string `json:"room"`
	clock.Span
	Watermark int64            `json:"watermark"`
	Episodes  []verdict.Shared `json:"episodes"`
	// OtherRoomsMissing is as in a Timeline.
	OtherRoomsMissing bool `json:"other_rooms_missing,omitzero"`
	// Viewers has, on request, what single viewers lost outside those. ViewersOmitted says that the room or the span is too large for that.
	Viewers        []ViewerEpisode `json:"viewers,omitzero"`
	ViewersOmitted bool            `json:"viewers_omitted,omitzero"`
}

// ViewerEpisode is an episode of one viewer's, unjudged.
type ViewerEpisode struct {
	Participant string `json:"participant"`
	Name        string `json:"name,omitzero"`
	// Tags are their session's, and say whether a cohort's incident of that time can be behind it.
	Tags report.Tags `json:"tags,omitzero"`
	verdict.Episode
}
