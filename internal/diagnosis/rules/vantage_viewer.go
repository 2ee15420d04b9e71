package rules

import (
	"slices"

	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/report"
)

// fromViewer is the vantage of a person's own reports, which say exactly when and how each track failed.
type fromViewer struct{}

func (fromViewer) table() table { return viewerTable }

func (fromViewer) statsSpan(e *episode.Episode) clock.Span { return e.CoreSpan() }

func (fromViewer) weigh(f *facts, fates [window.Classes]int) votes {
	v := votes{hit: fates[window.Together], spared: fates[window.Clean]}
	// A fault that overtook the viewer's own trouble, or came soon after their first hiccup, is still shared.
	if v.hit+fates[window.Later] >= episode.Several || !f.severe() || f.overtaken() {
		v.hit += fates[window.Later]
	} else {
		fates[window.Partly] += fates[window.Later]
	}
	// One witness who was in trouble already may have trouble of their own. Several show that the fault is older than it seemed.
	if v.hit+fates[window.Already] > 1 {
		v.hit += fates[window.Already]
	}
	if !f.severe() {
		v.hit += fates[window.Grazed]
	}
	return f.withPartly(v, fates, f.LossPercent >= episode.UnmistakablePercent)
}

func (fromViewer) own(f *facts, from string) votes {
	switch {
	case f.concurrent(from) != nil:
		return votes{hit: 1}
	case slices.Contains(f.Intact, from):
		return votes{spared: 1}
	}
	return votes{}
}

// A fault that was severe misses nobody behind it, but a mild one is a matter of luck.
// A queue in front of the viewer is what an office's link does.
func (fromViewer) whole(f *facts, v votes) bool {
	if !f.severe() {
		return v.most()
	}
	return v.atLeast(wholePercent) || v.crowd() && !f.Link.Queued()
}

func (fromViewer) inTransit(f *facts) bool {
	s := &f.sender
	// An encoder that is short of frames does not make speech stutter.
	stuttered := f.Speech && !f.CountsLoss && !s.TimerLate
	speechShort := f.Short[report.Audio] && (f.Outage || !s.Dipped[report.Audio])
	pictureShort := func(kind report.Kind) bool {
		return f.Dark[kind] && !s.Stopped[kind] || f.Short[kind] && !s.Dipped[kind]
	}
	uneven, wasSent := f.Jittery && !s.FramesFell, s.Reported && !s.FramesCollapsed
	if stuttered || f.Lossy || uneven || speechShort {
		return true
	}
	return wasSent && (pictureShort(report.Video) || pictureShort(report.Screen))
}

func (fromViewer) shares(f *facts, other *episode.Episode) bool { return other.Viewer == f.Viewer }
