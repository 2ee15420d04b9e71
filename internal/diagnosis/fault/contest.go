package fault

import (
	"cmp"
	"slices"

	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/diagnosis/symptom"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/report"
)

// sliverMs of loss beside a fault's may be the error of two datings. More is another fault.
const sliverMs = 2500

// momentMs is too little of a loss to be anybody's episode.
const momentMs = episode.NoticeMs / 2

// Ground is why a fault gets a loss. Of several faults, the one with the best gets it.
type Ground uint8

// The grounds, from the weakest.
const (
	NoGround Ground = iota
	// Adjoins says that the loss runs on from one that the fault has.
	Adjoins
	// Reaches says that the fault lay on the stream's way at that time.
	Reaches
	// Neighbour says that the ticket of another viewer of the same feed blames it, and Own that this viewer's does.
	Neighbour
	Own
)

// None is the Fault of a share that no fault gets.
const None = -1

// Share is a loss, or a part of one, and the place among a contest's faults of the one that gets it.
type Share struct {
	episode.Loss
	Fault  int
	Ground Ground
}

// Aftermath returns the time in which a fault's losses lie. Its ends are known to about a second, and a picture comes back only with a key frame.
func Aftermath(fault clock.Span) clock.Span {
	return fault.Widen(report.DefaultDur, symptom.KeyFrameMs)
}

// Contest is the faults that compete for a room's losses. It is safe for concurrent use.
type Contest struct {
	faults []Fault
	// feeds and claims index those of each fault, as a keynote's has thousands of feeds and a gallery's hundreds of claims.
	feeds  []map[Feed]bool
	claims []map[string][]Claim
	// byMinute has the faults whose aftermaths touch each, as hours of a keynote have hundreds.
	byMinute map[int64][]int
}

const minuteMs = 60_000

// NewContest keeps the faults.
func NewContest(faults []Fault) *Contest {
	c := &Contest{faults: faults, byMinute: map[int64][]int{}}
	for i := range faults {
		feeds, claims := map[Feed]bool{}, map[string][]Claim{}
		for _, feed := range faults[i].Feeds {
			feeds[feed] = true
		}
		for _, claim := range faults[i].Claims {
			claims[claim.Feed.From] = append(claims[claim.Feed.From], claim)
		}
		c.feeds, c.claims = append(c.feeds, feeds), append(c.claims, claims)
		aftermath := Aftermath(faults[i].Span)
		for minute := aftermath.From / minuteMs; minute*minuteMs < aftermath.To; minute++ {
			c.byMinute[minute] = append(c.byMinute[minute], i)
		}
	}
	return c
}

// AppendNear appends, in order, the faults whose aftermaths overlap a span.
func (c *Contest) AppendNear(near []int, span clock.Span) []int {
	first := len(near)
	for minute := span.From / minuteMs; minute*minuteMs < span.To; minute++ {
		for _, i := range c.byMinute[minute] {
			if Aftermath(c.faults[i].Span).Overlaps(span) && !slices.Contains(near[first:], i) {
				near = append(near, i)
			}
		}
	}
	slices.Sort(near[first:])
	return near
}

// Divide gives each of a viewer's losses to a fault or to None, and returns them in order of time.
// A loss that counts only as part of a shared fault is left out if none gets it.
func (c *Contest) Divide(v *Viewer, losses []episode.Loss) []Share {
	shares := make([]Share, 0, 3*len(losses)) // most are cut at both ends
	for _, l := range losses {
		shares = c.appendShares(shares, v, c.Dated(v, l))
	}
	slices.SortStableFunc(shares, func(a, b Share) int { return cmp.Compare(a.Span.From, b.Span.From) })
	c.giveAdjoining(shares)
	return slices.DeleteFunc(shares, func(s Share) bool { return s.Fault == None && s.OnlyIfShared() })
}

// Dated moves a loss that can lie anywhere in a long report into the first shared fault that reached the viewer in that time.
func (c *Contest) Dated(v *Viewer, l episode.Loss) episode.Loss {
	for i := 0; i < len(c.faults) && !l.Anywhere.Empty(); i++ {
		if during := c.faults[i].Span.Intersect(l.Anywhere); !during.Empty() && c.reaches(i, v, l.From) {
			l.Span, l.Anywhere = clock.Span{From: during.From, To: min(during.From+l.Span.Length(), l.Anywhere.To)}, clock.Span{}
		}
	}
	return l
}

// appendShares cuts a loss wherever the grounds can change, and gives each piece to the fault with the best.
func (c *Contest) appendShares(shares []Share, v *Viewer, l episode.Loss) []Share {
	near, cuts := c.AppendNear(make([]int, 0, 8), l.Span), append(make([]int64, 0, 16), l.Span.From, l.Span.To)
	cutAt := func(span clock.Span) {
		for _, at := range [...]int64{span.From, span.To} {
			if l.Span.Contains(at) {
				cuts = append(cuts, at)
			}
		}
	}
	for _, i := range near {
		cutAt(c.faults[i].Span)
		for _, claim := range c.claims[i][l.From] {
			cutAt(claim.Span)
		}
	}
	slices.Sort(cuts)
	cuts = slices.Compact(cuts)
	for n := 1; n < len(cuts); n++ {
		piece := Share{Loss: l, Fault: None}
		piece.Span = clock.Span{From: cuts[n-1], To: cuts[n]}
		piece.LostMs = l.LostMs * piece.Span.Length() / l.Span.Length()
		var best bid
		for _, i := range near {
			if b := c.bidOf(i, v, l.From, piece.Span); b.beats(best) {
				piece.Fault, piece.Ground, best = i, b.ground, b
			}
		}
		// Neighbours date a change a little differently, and the moment between two of their dates is no other fault.
		if n > 1 && best.ground == Neighbour && piece.Span.Length() < momentMs && shares[len(shares)-1].Ground == Neighbour {
			piece.Fault = shares[len(shares)-1].Fault
		}
		shares = append(shares, piece)
	}
	return shares
}

// bid is how strong a fault's case for a piece of loss is.
type bid struct {
	ground Ground
	// neighbours is how many of their claims are on it, and faultMs how long the fault was.
	neighbours int
	faultMs    int64
}

// beats reports whether a bid takes a piece from another. Where neighbours' tickets differ, the viewer's is likeliest to say what most do.
// Failing that, the briefer fault wins, as a long one may have lulls.
func (b bid) beats(other bid) bool {
	return b.ground != NoGround && cmp.Or(cmp.Compare(b.ground, other.ground), cmp.Compare(b.neighbours, other.neighbours), cmp.Compare(other.faultMs, b.faultMs)) > 0
}

func (c *Contest) bidOf(fault int, v *Viewer, from string, during clock.Span) bid {
	f := &c.faults[fault]
	b := bid{faultMs: f.Span.Length()}
	for _, claim := range c.claims[fault][from] {
		switch {
		case !claim.Span.Overlaps(during):
		case claim.Participant == v.Participant:
			return bid{ground: Own, faultMs: b.faultMs}
		case !claim.Alone && v.wasOn(claim.Feed.Relay, claim.Span):
			b.ground, b.neighbours = Neighbour, b.neighbours+1
		}
	}
	if b.ground == NoGround && f.Span.Overlaps(during) && c.reaches(fault, v, from) {
		b.ground = Reaches
	}
	return b
}

// reaches reports whether a fault lay on the way of a sender's streams to a viewer.
func (c *Contest) reaches(fault int, v *Viewer, from string) bool {
	f := &c.faults[fault]
	if slices.Contains(f.Senders, from) || f.Relay != "" && v.wasOn(f.Relay, f.Span) || f.Tag != "" && v.Tags.Get(f.Tag) == f.Value {
		return true
	}
	return slices.ContainsFunc(v.Stints, func(s Stint) bool { return c.feeds[fault][Feed{from, s.Relay}] && v.wasOn(s.Relay, f.Span) })
}

// Reached reports whether a fault lay on the way of any stream to a viewer.
func (c *Contest) Reached(fault int, v *Viewer) bool {
	f := &c.faults[fault]
	return len(f.Senders) > 0 || len(f.Feeds) > 0 || c.reaches(fault, v, "")
}

// MayGet reports whether a fault has any ground on which it could get a loss of a viewer's.
func (c *Contest) MayGet(fault int, v *Viewer) bool {
	f := &c.faults[fault]
	fedThrough := func(feed Feed) bool {
		return slices.ContainsFunc(v.Stints, func(s Stint) bool { return s.Relay == feed.Relay })
	}
	claims := func(claim Claim) bool {
		return claim.Participant == v.Participant || !claim.Alone && fedThrough(claim.Feed)
	}
	return len(f.Senders) > 0 || c.reaches(fault, v, "") || slices.ContainsFunc(f.Feeds, fedThrough) || slices.ContainsFunc(f.Claims, claims)
}

// giveAdjoining gives a run of one sender's losses that no ticket claims to a fault that has some of that sender's next to it, on better grounds.
// If nobody has the run, it must be brief or lie in that fault's aftermath. If a fault reaches it, it must be too brief to show that.
func (c *Contest) giveAdjoining(shares []Share) {
	// A run that a fault only reaches may be given away, and must not first draw one that nobody has to that fault.
	runs := unclaimedRuns(shares)
	slices.SortStableFunc(runs, func(a, b *run) int { return cmp.Compare(b.shares[0].Ground, a.shares[0].Ground) })
	for _, run := range runs {
		span, first := run.span, *run.shares[0]
		beside := slices.IndexFunc(shares, func(s Share) bool {
			if s.Ground <= max(Adjoins, first.Ground) || s.From != first.From || !s.Span.Overlaps(span.Widen(episode.LullMs, episode.LullMs)) {
				return false
			}
			if first.Fault != None {
				return s.Fault != first.Fault && span.Length() < report.DefaultDur
			}
			// One attempt to connect fails for one reason, however the fault is dated.
			aftermath := Aftermath(c.faults[s.Fault].Span)
			return first.OfNoStream() || span.Length() < sliverMs || aftermath.Cover(span) == aftermath
		})
		for i := 0; beside >= 0 && i < len(run.shares); i++ {
			run.shares[i].Fault, run.shares[i].Ground = shares[beside].Fault, Adjoins
		}
	}
}

// run is some shares of one sender and one fault, or of none, that follow each other.
type run struct {
	shares []*Share
	span   clock.Span
}

// unclaimedRuns returns the shares that no ticket claims, in runs that neither a lull nor another fault parts. The shares are in order.
func unclaimedRuns(shares []Share) (runs []*run) {
	if !slices.ContainsFunc(shares, func(s Share) bool { return s.Fault != shares[0].Fault }) {
		return nil // there is nobody to give them to
	}
	var open []*run
	for i := range shares {
		s := &shares[i]
		open = slices.DeleteFunc(open, func(r *run) bool {
			parted := r.shares[0].From == s.From && s.Span.From >= r.span.To && s.Fault != r.shares[0].Fault
			return parted || s.Span.From > r.span.To+episode.LullMs
		})
		if s.Ground > Reaches {
			continue
		}
		at := slices.IndexFunc(open, func(r *run) bool { return r.shares[0].From == s.From && r.shares[0].Fault == s.Fault })
		if at < 0 {
			at, open = len(open), append(open, new(run))
			runs = append(runs, open[at])
		}
		open[at].shares, open[at].span = append(open[at].shares, s), open[at].span.Cover(s.Span)
	}
	return runs
}
