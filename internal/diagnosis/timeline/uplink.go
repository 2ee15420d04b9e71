package timeline

import (
	"slices"

	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/diagnosis/rules"
	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/report"
)

// maxListed bounds a session's relays, and its tracks. A client may use new ids in every report.
const maxListed = report.MaxTracks

// maxTracksPassed lists fewer tracks of a session that sends far more than a client does, as each costs a pass over all that it sent.
const maxTracksPassed = 32 << 20

// JustEnded is for how long a sender's session is shown after its last report, in ms.
const JustEnded = 15 * second

// SenderReads is when the reports end that UplinkOf needs: those of a ticket, as only the time before tells some faults from a pause.
func SenderReads(g Grid) clock.Span { return rules.Reads(g.Span) }

// UplinkOf lays a session's reports on the grid.
func UplinkOf(g Grid, s *report.Session, reports []account.Placed) Uplink {
	u := Uplink{Session: s.ID, Participant: s.Participant, Name: s.Name, Role: s.Role, Joined: s.JoinedAt}
	u.Off, u.Unmade, u.Failing = map[string][]clock.Span{}, map[string][]clock.Span{}, map[string][]clock.Span{}
	columns(g, &u.Reports, &u.Limited, &u.Muted, &u.Hidden)
	columns(g, &u.Kbps, &u.RTT, &u.Packets, &u.Lost)
	own, allSent := episode.SourcesOf([]account.Account{{Session: *s, Reports: reports}}), 1
	for i := range reports {
		allSent += len(reports[i].Sent)
	}
	listed := min(maxListed, maxTracksPassed/allSent)
	noteTrack := func(sent *report.Sent) {
		if _, seen := u.Off[sent.Track]; seen || len(u.Off) >= listed {
			return
		}
		stream := window.Stream{From: s.Participant, Track: sent.Track, Kind: sent.Kind}
		lacking := g.clip(own.Starved(stream))
		u.Off[sent.Track], u.Starved = g.clip(own.Off(stream)), append(u.Starved, lacking...)
		if sent.Kind == report.Video && len(lacking) > 0 {
			u.Unmade[sent.Track] = lacking
		}
		if times := g.clip(own.Failing(stream)); len(times) > 0 && len(u.Off[sent.Track]) > 0 {
			u.Failing[sent.Track] = times
		}
	}
	for i := range reports {
		r := &reports[i]
		// A session that has just ended says that its tracks are off, as between a page's reloading and its return.
		for j := 0; j < len(r.Sent) && (g.Contains(r.At.End) || r.Last.On() && r.At.End < g.From); j++ {
			noteTrack(&r.Sent[j])
		}
		if !g.Contains(r.At.End) {
			continue
		}
		step := g.Index(r.At.End)
		if r.Relay != "" && len(u.Relays) < maxListed && !slices.Contains(u.Relays, r.Relay) {
			u.Relays = append(u.Relays, r.Relay)
		}
		u.Reports[step]++
		fold(&u.Kbps[step], r.UplinkKbps, lowest)
		fold(&u.RTT[step], r.RTT, highest)
		var limited, muted bool
		for _, sent := range r.Sent {
			fold(&u.Packets[step], sent.Packets, sum)
			fold(&u.Lost[step], sent.Lost, sum)
			limited, muted = limited || sent.Limited > report.LimitNone, muted || sent.Muted.On()
		}
		tally(&u.Limited[step], limited)
		tally(&u.Muted[step], muted)
		tally(&u.Hidden[step], r.Hidden.On())
	}
	return u
}

func columns[T any](g Grid, all ...*[]T) {
	for _, column := range all {
		*column = make([]T, g.Steps())
	}
}

// fold joins n to a cell, which stays unknown until a known number comes.
func fold(cell *report.Num, n report.Num, join func(a, b int64) int64) {
	switch {
	case !n.Known():
	case cell.Known():
		*cell = report.N(join(cell.Int(), n.Int()))
	default:
		*cell = report.N(n.Int())
	}
}

func lowest(a, b int64) int64  { return min(a, b) }
func highest(a, b int64) int64 { return max(a, b) }
func sum(a, b int64) int64     { return a + b }

func tally(count *int, on bool) {
	if on {
		*count++
	}
}
