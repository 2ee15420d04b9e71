package relayvote

import (
	"iter"
	"slices"

	"example.com/freezeframe/internal/diagnosis/stat"
)

// A relay that is short of capacity, or has a bad network card, fails each of its people for a few seconds now and then.
// In any one second it looks healthy, and each victim looks like somebody with a bad link. Three things tell it from bad links:
// the trouble is in most of its rooms, it keeps coming for minutes, and the other relays have far less of it.
// journal/chronic-relay.md has the thresholds' numbers.

const (
	// A stretch is judged in three periods, and each must show the trouble. One fault that passes does not reach into them all.
	PeriodSeconds  = 30
	ChronicSeconds = 3 * PeriodSeconds
	// chronicStep is how far apart the stretches begin that are tried.
	chronicStep = 10
	// LongestBoutSeconds is the longest trouble that counts as a bout. What lasts longer is a bad link, or shows in the votes.
	LongestBoutSeconds = 15
	// chronicPermille of the time in trouble is a freeze of a second and a half in each minute, for everybody.
	// The private trouble of a crowd comes to about half of that.
	chronicPermille = 25
	// badLinesPermille is more than the relays of small rooms have as a rule.
	badLinesPermille = chronicPermille / 3
	// leastPeriodBouts in a period are more than one person's bad moment.
	leastPeriodBouts = 2
	// LeastChronicRooms are too many to share one network. With fewer, the votes do not show whether the victims take turns.
	LeastChronicRooms = 3
	// A provider that has most of one relay's people may have only a seventh of that share on the others. So the relay is
	// to blame only if it has convictRatio times their trouble, and it is in doubt from doubtRatio on.
	convictRatio, doubtRatio = 9, 3
	// Trouble that keeps coming is seldom passingRatio times what it is without its worst period. More is a fault that passed.
	passingRatio = 2
	// The other relays are a control if they would have had leastControlBouts at this one's rate.
	leastControlBouts = 12
)

// bout is one person's short run of trouble, as far as counts show it. Its seconds index a room's counts.
type bout struct{ first, next int }

// boutsIn finds the bouts in a room's counts. Counts name nobody, so a bout is a time for which one more was troubled than before and after.
// Where two overlap, the later is taken to end first, which keeps their number right.
func boutsIn(counts []Counts) (bouts []bout) {
	var open []int
	seen := false
	for i, c := range counts {
		if c.Total() == 0 {
			continue
		}
		troubled := troubledApart(c)
		for ; len(open) > troubled; open = open[:len(open)-1] {
			if b := (bout{open[len(open)-1], i}); b.first >= 0 && b.isLoss(counts, len(open) > 1) {
				bouts = append(bouts, b)
			}
		}
		for len(open) < troubled {
			first := i
			if !seen {
				first = -1 // its start is not known
			}
			open = append(open, first)
		}
		seen = true
	}
	return bouts
}

// troubledApart counts those who were in trouble while somebody beside them was fine, or who had nobody beside them.
// When all of a room is hit, the cause may be its sender.
func troubledApart(c Counts) int {
	if c[Fine] == 0 && c.Total() > 1 {
		return 0
	}
	return c.Total() - int(c[Fine])
}

// isLoss tells a bout from a pause in speech, in which nothing is seen to be lost, and from the noise of counting.
// While others are in trouble, a count is one too high whenever two reports of theirs fall in one second.
func (b bout) isLoss(counts []Counts, amongOthers bool) bool {
	seconds := b.next - b.first
	if seconds > LongestBoutSeconds || amongOthers && seconds == 1 {
		return false
	}
	return slices.ContainsFunc(counts[b.first:b.next], func(c Counts) bool { return c[Hit] > 0 })
}

// Chronic is a stretch in which a relay's people had bouts of trouble throughout.
type Chronic struct {
	Seconds Seconds
	// Result counts the rooms that had a bout, and about how many people did.
	Result
	Bouts int
	// LongBout is how many seconds nine bouts in ten lasted at most.
	LongBout int64
	// Permille is the share of the time for which people were in trouble, in the median room.
	Permille int64
	// Uneven says that some rooms had far more of it than others, as when only some people have it.
	Uneven bool
	// Inward says that the bouts are those of whole rooms, which lost their senders, and throughout that each period had them.
	Inward, throughout bool
	// Control is what the other relays show of the same stretch. It is set by whoever has read them.
	Control Control
}

// DuePercent is about what share of the people have a bout in the stretch, if the bouts fall on them all at random.
func (c *Chronic) DuePercent() int {
	// For x bouts a person that is 1 - exp(-x), which this is within a tenth of.
	return min(100, 100*4*c.Bouts/max(1, 4*c.Compared+3*c.Bouts))
}

// ChronicAround returns the worst chronic stretch that holds a second, or nil. Each room has counts for all the seconds that were read.
func ChronicAround(rooms []Tally, reads Seconds, second int64) *Chronic {
	return worstAround(reads, second, BoutsOf(rooms).Chronic)
}

func worstAround(reads Seconds, second int64, chronicIn func(Seconds) *Chronic) (worst *Chronic) {
	// The stretches begin at round times, so that the tickets of a storm ask for the same controls.
	for first := second - second%chronicStep; first+ChronicSeconds > second; first -= chronicStep {
		c := chronicIn(Seconds{First: first, Next: first + ChronicSeconds})
		if c != nil && (worst == nil || c.Bouts > worst.Bouts) {
			c.Seconds, worst = c.Seconds.Intersect(reads), c
		}
	}
	return worst
}

// Bouts holds those of all of a relay's rooms.
type Bouts struct {
	rooms  []Tally
	byRoom [][]bout
}

// BoutsOf finds the bouts of whole rooms.
func BoutsOf(rooms []Tally) *Bouts {
	b := &Bouts{rooms: rooms}
	for _, room := range rooms {
		b.byRoom = append(b.byRoom, boutsIn(room.Counts))
	}
	return b
}

// Chronic returns a stretch of ChronicSeconds if most rooms had bouts in it, and each of its periods is Restless. Otherwise it returns nil.
func (b *Bouts) Chronic(stretch Seconds) *Chronic {
	if !b.restlessThroughout(stretch) {
		return nil
	}
	c := b.in(stretch)
	if stat.Percent(c.RoomsHit, c.Rooms) < convictPercent || c.Permille < chronicPermille {
		return nil
	}
	c.Uneven = b.burdensIn(stretch).uneven(int64(c.Bouts))
	return &c
}

func (b *Bouts) restlessThroughout(stretch Seconds) bool {
	for first := stretch.First; first < stretch.Next; first += PeriodSeconds {
		if !b.Restless(Seconds{First: first, Next: first + PeriodSeconds}) {
			return false
		}
	}
	return true
}

// burden is one room's part of a relay's trouble, in people's seconds.
type burden struct{ all, troubled int64 }

type burdens []burden

func (b *Bouts) burdensIn(seconds Seconds) (rooms burdens) {
	for _, room := range b.rooms {
		var s burden
		for _, c := range room.Within(seconds).Counts {
			s.all, s.troubled = s.all+int64(c.Total()), s.troubled+int64(troubledApart(c))
		}
		if s.all > 0 {
			rooms = append(rooms, s)
		}
	}
	return rooms
}

// uneven reports whether the rooms' trouble strays far more from their due than so many bouts do that fall on everybody at random.
// That is a chi-squared test, whose sum is about one for each room but one.
func (rooms burdens) uneven(bouts int64) bool {
	const chancePercent, marginPercent = 180, 300
	var all, troubled, strayPercent int64
	for _, s := range rooms {
		all, troubled = all+s.all, troubled+s.troubled
	}
	for _, s := range rooms {
		// Both are in hundredths of a bout.
		due, had := 100*bouts*s.all/all, 100*bouts*s.troubled/max(1, troubled)
		strayPercent += (had - due) * (had - due) / max(100, due)
	}
	return strayPercent > chancePercent*int64(len(rooms)-1)+marginPercent
}

// Restless reports whether bouts began in a third of the rooms in some seconds.
func (b *Bouts) Restless(period Seconds) bool {
	var rooms, roomsHit, bouts int
	for _, own := range b.began(period) {
		n := own.total()
		rooms, roomsHit, bouts = rooms+1, roomsHit+min(1, n), bouts+n
	}
	return bouts >= leastPeriodBouts && 3*roomsHit >= rooms
}

// boutLengths counts bouts by their seconds. A crowd has thousands, and each ticket goes through them for many stretches.
type boutLengths [LongestBoutSeconds + 1]int

func (l *boutLengths) total() (n int) {
	for _, bouts := range l {
		n += bouts
	}
	return n
}

// usualMost returns the seconds that nine bouts in ten last at most, or 0 if there are none.
func (l *boutLengths) usualMost() int64 {
	shorter := l.total() * 9 / 10
	for seconds, bouts := range l {
		if shorter -= bouts; shorter < 0 {
			return int64(seconds)
		}
	}
	return 0
}

// began yields each room's counts in some seconds, and the bouts that began in them. A room counts if it reported on a third of them.
func (b *Bouts) began(seconds Seconds) iter.Seq2[[]Counts, boutLengths] {
	return func(yield func([]Counts, boutLengths) bool) {
		for r, room := range b.rooms {
			counts := room.Within(seconds).Counts
			if 3*len(counts) < seconds.Len() {
				continue
			}
			var own boutLengths
			for _, one := range b.byRoom[r] {
				if began := room.First + int64(one.first); seconds.First <= began && began < seconds.Next {
					own[one.next-one.first]++
				}
			}
			if !yield(counts, own) {
				return
			}
		}
	}
}

// in sums up the bouts that began in some seconds.
func (b *Bouts) in(seconds Seconds) Chronic {
	c := Chronic{Seconds: seconds}
	var all boutLengths
	var shares []int64
	for counts, own := range b.began(seconds) {
		bouts, people := own.total(), peopleIn(counts)
		c.Add(Result{Rooms: 1, RoomsHit: min(1, bouts), Compared: people, Affected: min(people, bouts)})
		shares = append(shares, troubledPermille(counts))
		for length, n := range own {
			all[length] += n
		}
	}
	c.Bouts, c.LongBout, c.Permille = all.total(), all.usualMost(), stat.Median(shares)
	return c
}

// troubledPermille returns for what share of the time a room's people were in trouble of their own.
func troubledPermille(counts []Counts) int64 {
	var troubled, all int
	for _, c := range counts {
		troubled, all = troubled+troubledApart(c), all+c.Total()
	}
	return int64(1000 * troubled / max(1, all))
}

// CompareRates returns the control of a relay's chronic stretch, from the totals and pieces of its seconds.
func (c *Chronic) CompareRates(relay string, tallies []Tally) Control {
	own, others := addUpBeside(relay, tallies, c.Seconds)
	if c.Inward {
		return c.compareInward(own, others)
	}
	// One fault that passes must not count for much: here only the median period does, and elsewhere no second for over twice that.
	var periods []int64
	for period := range slices.Chunk(own, (len(own)+2)/3) {
		periods = append(periods, rateOf(period, million).singled)
	}
	here := rate{rateOf(own, million).rooms, stat.Median(periods)}
	there := rateOf(others, 2*here.singled)
	// Nor does such a fault elsewhere acquit this relay: only trouble that keeps coming there is like its own.
	lasting := there.singled
	if steady := steadyRateOf(others, 2*here.singled); there.singled > passingRatio*steady {
		lasting = steady
	}
	// In a large room one bout's start hides another's end, so their number also follows from the time that they took.
	troubledSeconds := int64(c.Compared*c.Seconds.Len()) * c.Permille / 1000
	due := max(int64(c.Bouts), 2*troubledSeconds/LongestBoutSeconds) * there.rooms / max(1, here.rooms)
	if due < leastControlBouts || here.singled == 0 {
		return Uncontrolled
	}
	// The fewer bouts were due elsewhere, the likelier it is that one is missing by chance.
	switch oneBout := here.singled / due; {
	case here.singled >= c.ratioToConvict(there)*(there.singled+oneBout):
		return Confined
	case here.singled >= doubtRatio*lasting:
		return Echoed
	}
	return Widespread
}

// ratioToConvict sets one room's worth of trouble aside if the relay has just enough rooms, and the others' rate shows that bad lines are about.
// Each room weighs alike, so a provider that has a small one whole by luck makes the relay seem worse than its people are.
func (c *Chronic) ratioToConvict(there rate) int64 {
	// With fewer rooms still, only a crowd's own witnesses convict.
	if c.Rooms == LeastChronicRooms && there.singled >= badLinesPermille*million/1000 {
		return convictRatio * LeastChronicRooms / (LeastChronicRooms - 1)
	}
	return convictRatio
}

// steadyRateOf is a total's rate without its worst period, wherever that begins.
func steadyRateOf(total []Counts, most int64) (singled int64) {
	singled = rateOf(total, most).singled
	for first := 0; first+PeriodSeconds <= len(total) && len(total) >= 2*PeriodSeconds; first++ {
		singled = min(singled, rateOf(slices.Concat(total[:first], total[first+PeriodSeconds:]), most).singled)
	}
	return singled
}

const million = 1_000_000

// rate is how a total fared in an average second: its rooms in shareUnits, and the millionths of them that were hit beside spared neighbours.
type rate struct{ rooms, singled int64 }

// rateOf counts no second's share for more than some millionths.
func rateOf(total []Counts, most int64) (r rate) {
	var seconds int64
	for _, c := range total {
		if all := int64(c.Total()); all > 0 {
			r.rooms, r.singled, seconds = r.rooms+all, r.singled+min(most, million*int64(c[besideSpared])/all), seconds+1
		}
	}
	return rate{r.rooms / max(1, seconds), r.singled / max(1, seconds)}
}
