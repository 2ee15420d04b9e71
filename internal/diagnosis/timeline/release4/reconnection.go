package release4

import (
	"slices"

	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/diagnosis/symptom"
	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/report"
)

// pictureBackMs is how long after a new connection its pictures are still waited for.
const pictureBackMs = symptom.KeyFrameMs + 2*second

// untilPictureIsBack returns the time for which a reconnection cost a stream. A new connection has no picture until a key frame comes,
// and its counters book no freeze for that wait. The frames of the report in which the picture returns say how much of that report it lacked.
func untilPictureIsBack(a *account.Account, loss *episode.Loss) clock.Span {
	if loss.Kind != report.Video {
		return loss.Span
	}
	var usual int64
	for i := range a.Reports {
		r := &a.Reports[i]
		frames, shown := framesPerSecond(r, loss.Stream)
		switch {
		case r.At.End <= loss.Span.To:
			usual = max(usual, frames)
		case r.At.End > loss.Span.To+pictureBackMs || !shown && len(r.Received) > 0:
			return loss.Span
		case frames > 0:
			// The old connection ended anywhere within the first report without one.
			return clock.Span{From: loss.Span.From + report.DefaultDur/2, To: r.At.End - r.Interval().Length()*frames/max(frames, usual)}
		}
	}
	return loss.Span
}

// framesPerSecond also says whether a report counts the frames of a stream that was being watched.
func framesPerSecond(r *account.Placed, stream window.Stream) (frames int64, shown bool) {
	at := slices.IndexFunc(r.Received, func(t report.Received) bool { return t.From == stream.From && t.Track == stream.Track })
	if at < 0 || !symptom.Watched(&r.Received[at], r.Hidden.On()) || !r.Received[at].FramesDecoded.Known() {
		return 0, false
	}
	return r.Received[at].FramesDecoded.Int() * second / max(1, r.Interval().Length()), true
}
