package query_test

import (
	"fmt"
	"slices"
	"strings"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/query/offline"
	"example.com/freezeframe/report"
)

// runs is some spans of a meeting, each from one second up to another.
type runs [][2]int64

func (r runs) has(second int64) bool {
	return slices.ContainsFunc(r, func(run [2]int64) bool { return run[0] <= second && second < run[1] })
}

// meeting is room 1 with planted faults. Its first people send a camera and a microphone, which all the others receive.
type meeting struct {
	people, senders int
	seconds         int64
	// These say, by person, when both their tracks were off, their uplink or their downlink failed, and their encoder made 3 frames a second.
	muted, uplink, downlink, slow map[int]runs
	// reconnecting says when they were between two connections, and so listed no track.
	reconnecting map[int]runs
	// crashed says when their app was dead. They return in a new session, and the others' apps drop their tracks after droppedAfter seconds, if that is set.
	crashed      map[int]runs
	droppedAfter int64
	// renamesTracks gives a sender who has returned new track ids. The others list the dead ones too for three more seconds.
	renamesTracks bool
	// inventsSpeech has decoders conceal a dead sender's speech with sound, and not with silence.
	inventsSpeech bool
	// mutesSendSilence keeps a muted microphone's packets coming, and noCameras leaves only the microphones.
	mutesSendSilence, noCameras bool
}

func person(i int) string { return fmt.Sprintf("u-%03d", i) }

func (m meeting) span() clock.Span { return clock.Span{From: at(0), To: at(m.seconds)} }

func (m meeting) service() *query.Service { return m.rooms().Service() }

func (m meeting) rooms() *offline.Rooms {
	rooms := offline.New(offline.Options{LaneSize: 25})
	for i := range m.people {
		s := report.Session{ID: fmt.Sprint("s-", i), Participant: person(i), Name: fmt.Sprint("Guest ", i), Role: report.Viewer, JoinedAt: start}
		if i < m.senders {
			s.Role = report.Speaker
		}
		for n, stay := range m.staysOf(i) {
			if n > 0 {
				s.ID, s.JoinedAt = fmt.Sprint("s-", i, "-", n), at(stay[0])
			}
			orPanic(0, rooms.AddSession("1", new(s)))
			for second := stay[0]; second < stay[1]; second++ {
				r := m.report(i, second)
				r.Seq -= stay[0]
				orPanic(0, rooms.AddReport("1", s.ID, r))
			}
		}
	}
	return rooms
}

// staysOf returns the times of a person's sessions.
func (m meeting) staysOf(i int) (stays runs) {
	var from int64
	for _, dead := range m.crashed[i] {
		stays, from = append(stays, [2]int64{from, dead[0]}), dead[1]
	}
	if from < m.seconds {
		stays = append(stays, [2]int64{from, m.seconds})
	}
	return stays
}

// isDropped reports whether a sender has been dead for so long that nobody lists their tracks.
func (m meeting) isDropped(sender int, second int64) bool {
	return m.droppedAfter > 0 && m.crashed[sender].has(second) && m.crashed[sender].has(second-m.droppedAfter)
}

// fromTheDead is what a viewer gets of a track whose sender has crashed.
func (m meeting) fromTheDead(sender int, sent report.Sent) report.Received {
	sent.Packets, sent.Frames = report.N(0), report.N(0)
	got := receivedOf(sender, sent, false)
	if sent.Kind == report.Audio && m.inventsSpeech {
		got.ConcealedMs, got.SilentConcealedMs = report.N(1000), report.N(0)
	}
	return got
}

func (m meeting) report(i int, second int64) *report.Report {
	end := at(second + 1)
	r := &report.Report{
		Seq: second, T: end, Relay: fmt.Sprint("r", i%2), RTT: report.N(30 + second%5), Last: report.FlagIf(second == m.seconds-1),
		Clock: []report.Exchange{{Sent: end - 20, Server: end - 10, Received: end}},
	}
	if m.reconnecting[i].has(second) {
		r.RTT = 0
		return r
	}
	for sender := range m.senders {
		for _, sent := range m.sentBy(sender, second) {
			switch {
			case sender == i:
				r.Sent = append(r.Sent, sent)
			case m.isDropped(sender, second):
			case m.crashed[sender].has(second):
				r.Received = append(r.Received, m.fromTheDead(sender, sent))
			default:
				r.Received = append(r.Received, receivedOf(sender, sent, m.uplink[sender].has(second) || m.downlink[i].has(second)))
				if m.renamesTracks && m.crashed[sender].has(second-3) && m.droppedAfter == 0 {
					sent.Track = strings.TrimSuffix(sent.Track, "-again")
					r.Received = append(r.Received, m.fromTheDead(sender, sent))
				}
			}
		}
	}
	return r
}

func (m meeting) sentBy(sender int, second int64) []report.Sent {
	muted, frames, speech := m.muted[sender].has(second), int64(30), int64(50)
	switch {
	case muted && m.mutesSendSilence:
		frames = 0
	case muted:
		frames, speech = 0, 0
	case m.slow[sender].has(second):
		frames = 3
	}
	tracks := []report.Sent{
		{Track: person(sender) + "-mic", Kind: report.Audio, Packets: report.N(speech)},
		{Track: person(sender) + "-cam", Kind: report.Video, Packets: report.N(4 * frames), Frames: report.N(frames), Limited: report.LimitNone},
	}
	if frames == 3 {
		tracks[1].Limited = report.LimitCPU
	}
	for i := range tracks {
		t := &tracks[i]
		if m.renamesTracks && len(m.crashed[sender]) > 0 && second >= m.crashed[sender][0][1] {
			t.Track += "-again"
		}
		t.Muted, t.Kbps, t.Lost = report.FlagIf(muted), report.N(t.Packets.Int()*int64(1+7*i)), report.N(0)
		if m.uplink[sender].has(second) {
			t.Lost = report.N(t.Packets.Int() * 4 / 5)
		}
	}
	if m.noCameras {
		return tracks[:1]
	}
	return tracks
}

func receivedOf(sender int, sent report.Sent, lossy bool) report.Received {
	lost, frames := int64(0), sent.Frames
	if lossy {
		lost, frames = sent.Packets.Int()*4/5, report.N(0)
	}
	got := report.Received{Track: sent.Track, From: person(sender), Kind: sent.Kind, Packets: report.N(sent.Packets.Int() - lost), Lost: report.N(lost)}
	switch {
	case sent.Kind == report.Video:
		got.FramesReceived, got.FramesDecoded, got.Freezes, got.FreezeMs = frames, frames, report.N(0), report.N(0)
	case sent.Packets.Int() == 0:
		got.ConcealedMs, got.SilentConcealedMs = report.N(0), report.N(1000)
	default:
		got.ConcealedMs, got.SilentConcealedMs = report.N(20*lost), report.N(0)
	}
	return got
}
