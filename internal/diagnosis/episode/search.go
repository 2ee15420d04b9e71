package episode

import (
	"cmp"
	"maps"
	"slices"

	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/report"
)

// Search gathers the episodes of one span.
type Search struct {
	Room        Room
	Span, Reads clock.Span
	// Person is whose ticket it is, and empty for the whole room's episodes.
	Person   string
	Accounts []account.Account
	// Garbled says that some of the person's sessions are left without their reports, which cannot be one client's.
	Garbled bool
	// Crowded says that the room is so large that a question to all of it is dear.
	Crowded bool
	// Unwitnessed says that the person's own reports show lost packets or a starved picture while none of their audience reported.
	Unwitnessed bool
	// AudienceGathers says that their viewers on some relay may still be gathering all reports on the span's last seconds.
	AudienceGathers bool
	// AudienceGrazed says that many of the person's viewers lost some of their speech for seconds on end, if too little for an episode.
	AudienceGrazed bool
	// Faint says that the person lost a little of one track again and again, which comes close to an episode.
	Faint bool
	// MissedSpeech says that they got nothing of some speech between two pauses, which is too little to date an episode by.
	MissedSpeech bool
	// MissedSlides says that a screen changed several times, and they were shown none of that. AudienceMissedSlides says so of their own screen's viewers.
	MissedSlides, AudienceMissedSlides bool
	// BesideSwitch says that they lost more of a stream than its sender's switching it off and on explains.
	BesideSwitch bool
	// Unconfirmed says that less of a stream came, and that its sender's reports, which tell whether that was a loss, have not.
	Unconfirmed bool
	// Undated says that a long report of theirs has a loss that may lie in the span or outside it.
	Undated bool
	// UndatedOwnMs is the most that they can have lost in the span, in such reports, beyond what their neighbours shared.
	UndatedOwnMs int64
	// Misdated says that their clock may have stepped, and have put a loss outside the span.
	Misdated bool
	// ExcusedMs is what one track would have lost in the span, had its sender not had it off.
	ExcusedMs int64
	Senders   map[string]*Sender
	Episodes  []*Episode
	// bookPauses holds the streams of speech in which viewers book the sender's pauses as lost.
	bookPauses map[window.Stream]bool
	// hearsay has when viewers were told that the streams of senders who make no reports were off.
	hearsay map[window.Stream]spans
	pending []*pendingGrid
	// pendingProbes go with the next round too.
	pendingProbes []*pendingProbe
	// audience is how the person's streams fared, or everybody's, once that is asked for.
	audience *pendingGrid
	// audienceHeard is the start of the last second on which any of the audience has reported.
	audienceHeard int64
	// unshown says that something was not taken for a loss only for want of a counter.
	unshown bool
	// silentMicrophone says that one which the person listened to may have been dead for a moment.
	silentMicrophone bool
	// edges is what the person lost as their sessions began or ended.
	edges []Loss
	// watched is the person's cameras and microphones that had viewers.
	watched []window.Stream
	// suffering has the answers to the moments that were asked ahead of need.
	suffering  []foreseenMoment
	unreported *unreported
	memory     *memory
}

// NewSearch starts a search for one person's episodes or, with none named, for the room's.
func NewSearch(room Room, person string, span clock.Span) *Search {
	return &Search{
		Room: room, Person: person, Span: span, Reads: Reads(span),
		Senders: map[string]*Sender{}, bookPauses: map[window.Stream]bool{}, hearsay: map[window.Stream]spans{},
	}
}

// read fetches other people's accounts, and keeps them as Senders.
func (q *Search) read(participants []string, ends clock.Span) error {
	accounts, err := q.fetchOthers(Question{People: participants, Ends: ends})
	accounts = cleaned(q.withoutEarlier(participants, accounts))
	maps.Copy(q.Senders, sendersOf(accounts))
	return err
}

// readSenders fetches the accounts of those who were lost most, around the losses.
func (q *Search) readSenders(losses []Loss) error {
	lost := map[string]int64{}
	var around clock.Span
	for _, l := range losses {
		if l.From != q.Person && l.Span.Overlaps(q.Span.Widen(readBeforeMs, lossyLullMs)) {
			lost[l.From] += 1 + share(l.LostMs, l.Span, q.Span)
			around = around.Cover(l.Span)
		}
	}
	senders := slices.SortedFunc(maps.Keys(lost), func(a, b string) int { return cmp.Or(cmp.Compare(lost[b], lost[a]), cmp.Compare(a, b)) })
	// A sender who left before this, and is still listed, has said so since the viewer last got anything.
	return q.read(senders[:min(len(senders), mostSenders)], around.Widen(baselineMs, backgroundMs))
}

// Find finds what the person lost as a viewer and, if they may send, what their audience lost of them.
func (q *Search) Find() error {
	if err := q.findAsViewer(true); err != nil || !q.maySend() {
		return err
	}
	return q.FindInAudience()
}

// FindAsViewer finds what the person lost as a viewer.
func (q *Search) FindAsViewer() error { return q.findAsViewer(false) }

func (q *Search) findAsViewer(audienceNext bool) (err error) {
	if q.Accounts, q.Garbled, err = q.fetch(q.Person); err != nil {
		return err
	}
	maps.Copy(q.Senders, sendersOf(q.Accounts))
	sessions := make([][]*viewing, len(q.Accounts))
	neighbours := make([]*pendingGrid, len(q.Accounts))
	q.memory = memories.Get().(*memory)
	suspected := q.memory.suspected[:0]
	defer func() { q.memory.suspected = suspected }()
	for i := range q.Accounts {
		sessions[i], neighbours[i] = readViewings(&q.Accounts[i], calmMargin, &q.memory.samples), q.askNeighbours(&q.Accounts[i], &suspected)
		for _, v := range sessions[i] {
			if err := q.Late(); err != nil {
				return err
			}
			v.measure(nil, true, true)
			if suspected = v.appendLosses(suspected, false); v.hearsUncounted(q.Span) {
				// Only its sender's account can show that it had pauses, or stopped.
				suspected = append(suspected, Loss{Stream: v.Stream, Span: v.reach.Intersect(q.Span)})
			}
		}
		if !audienceNext {
			suspected = append(suspected, edgeLosses(sessions[i], q.Span)...)
		}
	}
	undated := func(v *viewing) bool { return v.undatedIn(q.Span) }
	if !slices.ContainsFunc(slices.Concat(sessions...), undated) && !slices.ContainsFunc(suspected, func(l Loss) bool { return l.Span.Overlaps(q.Span) }) {
		q.noteDoubts(sessions)
		return nil
	}
	if audienceNext && q.maySend() {
		q.askAudience()
	}
	if err := q.readSenders(suspected); err != nil {
		return err
	}
	doubtful := make([][]*viewing, len(sessions))
	for i, viewings := range sessions {
		var episodes []*Episode
		if episodes, doubtful[i], err = q.episodesAsDated(&q.Accounts[i], viewings, neighbours[i]); err != nil {
			return err
		}
		q.Episodes, q.edges = append(q.Episodes, episodes...), append(q.edges, edgeLosses(viewings, q.Span)...)
	}
	// The witnesses may yet put such a report's episode outside the span, which does not clear the rest of it.
	q.Undated = slices.ContainsFunc(slices.Concat(doubtful...), undated)
	if !slices.ContainsFunc(q.Episodes, func(s *Episode) bool { return s.Cost(q.Span) >= inSpanMs }) {
		q.noteDoubts(doubtful)
		q.Unconfirmed = q.awaitsSenders(suspected)
		for _, viewings := range sessions {
			q.followHints(viewings)
		}
	}
	return q.Late()
}

// episodesOfSession measures a session's viewings by what their senders say, and finds the episodes in them.
func (q *Search) episodesOfSession(viewings []*viewing) ([]*Episode, error) {
	for _, v := range viewings {
		if err := q.Late(); err != nil {
			return nil, err
		}
		v.measure(q.Senders[v.From], false, false)
		q.noteHearsay(v.Stream, v.mutedByHearsay(q.Senders[v.From]))
		q.ExcusedMs = max(q.ExcusedMs, v.excusedDuring(q.Span))
		if v.findDoubt(q.Senders[v.From]); v.booksPause {
			q.bookPauses[v.Stream] = true
		}
	}
	return episodesOf(viewings, q.Span), nil
}

// AudienceGrid is the grid that a search of the span for shared episodes asks for.
// An episode that began before the span should be dated right, and the grid must not read past Reads(span).
func AudienceGrid(span clock.Span) window.Grid {
	return window.Grid{Span: span.Widen(readBeforeMs/2, readAfterMs-window.Reach-1000)}
}

func (q *Search) askAudience() {
	grid := AudienceGrid(q.Span)
	if q.Person != "" {
		grid.From, grid.Tracks = []string{q.Person}, q.Senders[q.Person].fewTrackIDs()
	}
	q.audience = q.askSoon(grid)
}

func (q *Search) audienceSeries() ([]window.Series, error) {
	grid := q.audience.Grid
	all, err := q.await(q.audience)
	if series := grid.WithoutFlood(all); len(series) > 0 || len(all) == 0 {
		return series, err
	}
	// No viewer has the sender's own ids, so the real streams are among the others.
	grid.Tracks = nil
	q.audience = q.askSoon(grid)
	return q.audienceSeries()
}

// FindInAudience finds what the audience lost of the person, or of every sender.
func (q *Search) FindInAudience() error {
	if q.audience == nil {
		q.askAudience()
	}
	grid := q.audience.Grid
	series, err := q.audienceSeries()
	if err != nil {
		return err
	}
	for _, s := range series {
		if n := len(s.Cells); n > 0 {
			q.audienceHeard = max(q.audienceHeard, (grid.Span.From/1000+s.Cells[n-1].Step)*1000)
		}
	}
	if q.Person == "" {
		suspected := q.everyPicture(series)
		for _, g := range q.spikesOf(&grid, series) {
			suspected = append(suspected, g.Loss)
		}
		if err := q.readSenders(suspected); err != nil {
			return err
		}
	}
	if err := q.learnHearsay(&grid, series); err != nil {
		return err
	}
	spikes := q.spikesOf(&grid, series)
	if q.Person == "" {
		spikes = append(spikes, q.spikesBesideSwitches(&grid, series, spikes)...)
		spikes = append(spikes, q.unmadeSpikes(series, spikes)...)
		spikes = append(spikes, q.minoritySpikes(&grid, series, spikes)...)
	}
	for _, g := range q.Senders[q.Person].encoderSpikes(series) {
		if err := q.Late(); err != nil {
			return err
		}
		overlaps := func(seen spike) bool {
			return seen.Stream == g.Stream && seen.relay == g.relay && seen.Span.Overlaps(g.Span)
		}
		if !g.slideshow {
			// The sender dates a dead device better than its audience, for whom it may begin in a pause.
			spikes = slices.DeleteFunc(spikes, func(seen spike) bool { return overlaps(seen) && seen.Span.Length() <= g.Span.Length() })
		}
		if !slices.ContainsFunc(spikes, overlaps) {
			spikes = append(spikes, g)
		}
	}
	q.Episodes = append(q.Episodes, q.doubtSwitches(q.audienceEpisodes(&grid, series, spikes), grid.Origin())...)
	for i := range series {
		if s := series[i].Stream; s.Kind != report.Screen && q.Senders[q.Person].knows(s) && (i == 0 || s != series[i-1].Stream) {
			q.watched = append(q.watched, s)
		}
	}
	q.Unwitnessed = q.Senders[q.Person].lostUnwitnessed(&grid, series, q.Span)
	q.AudienceMissedSlides = q.audienceMissedSlides(&grid, series)
	q.AudienceGathers = q.audienceGathers(&grid, series)
	return q.Late()
}

// maySend reports whether the person sends, or may do so without a report to show it.
func (q *Search) maySend() bool {
	for i := range q.Accounts {
		if a := &q.Accounts[i]; sends(a) || a.Session.Role != report.Viewer {
			return true
		}
	}
	return false
}

// Loss is a stretch of one stream that a person lost all or part of.
type Loss struct {
	window.Stream
	Span   clock.Span
	LostMs int64
	// AtEdge says that it is part of no episode, as its session began or ended then.
	AtEdge bool
	// Hint says that it is part of an episode only if the room shows a fault then.
	Hint     bool
	Unlisted Unlisted
	// Anywhere is set by a LossReader if the loss is in a report too long to date it, and is that report's time.
	Anywhere clock.Span
}

// Reads returns the report ends that a judgement of the span may read.
func Reads(span clock.Span) clock.Span { return span.Widen(readBeforeMs, readAfterMs) }
