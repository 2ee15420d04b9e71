package episode

import (
	"maps"
	"slices"
	"sync"

	"example.com/freezeframe/internal/diagnosis/symptom"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/report"
)

// trackCache remembers what takes a pass over all of a sender's reports. Any viewer can name thousands of
// tracks that the sender never had, and those of one kind all get the same answer.
type trackCache struct {
	ids   map[string]bool
	times map[window.Stream]*trackTimes
	// last is the stream that was asked about last, and lastTimes its times. One is asked about for each sample in turn.
	last      window.Stream
	lastTimes *trackTimes
}

type trackTimes struct {
	off, opening, sparse, failing spans
	// slides is when a camera made only a few frames a second.
	slides spans
	pauses pauses
	output []output

	// Few tickets need the rest, so each takes its pass only once it is asked for.
	dead    func() spans
	unsure  func() unsureSwitches
	sending func() sending
	// connection gives what stranded and heard do.
	connection func() (stranded, heard spans)
	// cut is when a camera sent far less than before.
	cut func() spans
	// framesUnknown says that the sender lists the picture, and never counts its frames.
	framesUnknown func() bool
}

// stranded is when the sender had it on with no connection.
func (t *trackTimes) stranded() spans {
	stranded, _ := t.connection()
	return stranded
}

// heard is when they had it on and their relay answered.
func (t *trackTimes) heard() spans {
	_, heard := t.connection()
	return heard
}

func (s *Sender) trackIDs() map[string]bool {
	if s.tracks.ids == nil {
		s.tracks = trackCache{ids: map[string]bool{}, times: map[window.Stream]*trackTimes{}}
		for _, a := range s.accounts {
			var before []report.Sent
			for i := range a.Reports {
				sent := a.Reports[i].Sent
				for j := range sent {
					if j >= len(before) || before[j].Track != sent[j].Track {
						s.tracks.ids[sent[j].Track] = true
					}
				}
				before = sent
			}
		}
	}
	return s.tracks.ids
}

// fewTrackIDs returns the ids in order, or none if they are more than a question should carry.
func (s *Sender) fewTrackIDs() []string {
	if s == nil || len(s.trackIDs()) > 4*mostSentTracks {
		return nil
	}
	return slices.Sorted(maps.Keys(s.trackIDs()))
}

func (s *Sender) timesOf(stream window.Stream) *trackTimes {
	if s.tracks.lastTimes != nil && s.tracks.last == stream {
		return s.tracks.lastTimes
	}
	key := stream
	if !s.knows(stream) {
		key.Track = ""
	}
	times, known := s.tracks.times[key]
	if !known {
		times = s.findTimes(stream)
		s.tracks.times[key] = times
	}
	s.tracks.last, s.tracks.lastTimes = stream, times
	return times
}

func (s *Sender) findTimes(stream window.Stream) *trackTimes {
	isCamera := stream.Kind == report.Video
	times := &trackTimes{
		dead:          sync.OnceValue(func() spans { return s.findDead(stream) }),
		unsure:        sync.OnceValue(func() unsureSwitches { return s.findUnsureSwitches(stream) }),
		sending:       sync.OnceValue(func() sending { return s.findSending(stream) }),
		connection:    sync.OnceValues(func() (stranded, heard spans) { return s.findStranded(stream) }),
		cut:           sync.OnceValue(func() spans { return s.findCutBack(stream) }),
		framesUnknown: sync.OnceValue(func() bool { return isCamera && s.neverCountsFrames(stream) }),
	}
	if stream.Kind == report.Audio {
		times.pauses = s.findPauses(stream)
	} else {
		times.output = s.findOutput(stream)
		times.slides = timesWhen(times.output, func(o *output) bool { return o.frames <= symptom.SlideshowFPS*1000 })
	}
	starved := timesWhen(times.output, (*output).starved)
	times.off, times.opening, times.sparse = s.findIdle(stream, starved)
	times.failing = s.findFailing(stream, starved).minus(times.opening)
	times.off = times.off.minus(times.failing)
	return times
}
