package relayvote

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"example.com/freezeframe/internal/diagnosis/stat"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
)

const (
	// baselineMs before an episode are read, to see whether dark rooms had been fine.
	baselineMs = 30_000
	// A failure explains an episode if it is under way between so many ms before and after the episode's start.
	// A picture can stay frozen long after the relay is back, so how much of the episode it covers says less.
	beforeStartMs, afterStartMs = 500, 2000
	// recoveryMs after an episode, a room that shared its cause has its picture back.
	recoveryMs = 5000
	// GuardMs, at either end of what a verdict reads, are not counted, as a report ends later than the second of its vote.
	// At the far end they also let a vote that is placed a little behind its room's watermark be in time.
	GuardMs = 10_000
)

// WitnessPrefix starts the session and the participant of a witness that is another room.
const WitnessPrefix = "other-room:"

// Others is the rooms on a relay, but for the ticket's own.
type Others interface {
	// Ask returns what they show of each question, in order, and is one round over the network.
	// What is asked must depend on the ticket's own room alone, and never on an earlier answer.
	// Rooms that are out of reach of a provisional verdict are left out; for any other, that is an error.
	Ask(questions ...Question) ([]Finding, error)
	// Compare is Ask for the other relays in the same seconds. It is a further round, so what is asked may depend on the answers to Ask.
	Compare(questions ...Question) ([]Control, error)
	// Survey reads the minutes around each episode, for a relay that fails its people one at a time. It takes up to two further rounds.
	Survey(questions ...Question) ([]Survey, error)
}

// Question asks whether a relay caused an episode.
type Question struct {
	Relay   string
	Episode clock.Span
	// Cut says that the episode was not seen to end, so that other rooms need not have recovered with it.
	Cut bool
	// Gathering is the time on which healthy clients may not have reported yet. It is empty unless the episode is recent.
	Gathering clock.Span
	// Inward, for a survey, says that a sender's packets were lost on their way into the relay.
	Inward bool
}

// Reads returns the seconds that the question needs, of the time that its verdict may read.
func (q Question) Reads(verdictReads clock.Span) Seconds {
	return SecondsOver(q.Episode.Widen(baselineMs, recoveryMs)).Intersect(readable(verdictReads))
}

// readable returns the seconds whose votes all come from reports that a verdict may read.
func readable(verdictReads clock.Span) Seconds {
	allowed := SecondsOver(verdictReads.Widen(0, -GuardMs))
	allowed.First, allowed.Next = allowed.First+1, allowed.Next-1
	return allowed
}

// Finding answers a Question. The zero value is that of no other rooms.
type Finding struct {
	Standing Standing
	// Failure is, if the relay had Failed, from when to when. It is cut off soon after the episode's end.
	Failure clock.Span
	// FailedMs is for how much of the episode it had failed. A blip within a long one counts here, and is no Failure.
	FailedMs int64
	// OutrightMs is for how much of the episode it spared nobody, in several rooms.
	OutrightMs int64
	// Result counts the rooms and their sessions during the Failure, or else during the episode.
	// Late reports often change Compared and Affected, so those must decide nothing and stay out of the digest.
	Result
	// Alike counts the rooms whose trouble began with the episode and lasted for most of it.
	// They show a fault that hit only some of a relay's rooms. A few of very many are alike by chance.
	Alike int
	// InStep counts the rooms in which some people, however few, were troubled for just the seconds of the episode.
	// In DarkInStep of them, those people got nothing at all.
	InStep, DarkInStep int
	// Dark counts the rooms that were hit and, in some second of the episode or of the Failure before it, got nothing at all. It tells an outage from partial loss.
	Dark int
	// SinglesOut says that more people were hit beside spared neighbours than private trouble explains.
	SinglesOut bool
	// WithBouts counts the rooms in which somebody had a short trouble of their own, during the episode or in the half minute before it.
	WithBouts int
	// WithSharedBouts counts those in which most had such a trouble together, as when they lose their sender.
	WithSharedBouts int
	// Coincide counts those in which such a trouble began and ended with the episode, to the second. In DarkCoincide of them nothing came at all.
	Coincide, DarkCoincide int
	// Witnesses has one for each of the Rooms, sorted by session. Sum is their hash.
	Witnesses []verdict.Witness
	Sum       verdict.WitnessSum
	// OutOfReach says that some rooms could not be read, which only a provisional verdict puts up with.
	OutOfReach bool
	// IfSpared is the finding if all who may still be gathering reports were fine. It is nil if there are none.
	IfSpared *Finding
}

// Stirred reports whether anybody in those rooms had trouble that may be the episode's.
func (f *Finding) Stirred() bool { return f.SinglesOut || f.InStep+f.RoomsHit+f.Alike > 0 }

// Acquitted returns the finding of a relay whose rooms were hit by something that was everywhere. They then say nothing against it,
// but for the seconds in which it spared nobody.
func (f *Finding) Acquitted() *Finding {
	return &Finding{Standing: Healthy, OutrightMs: f.OutrightMs, Result: Result{Rooms: f.Rooms, Compared: f.Compared}}
}

// Judge answers a question from the tallies of the seconds that it Reads. The ticket's own room must not be among them.
func Judge(q Question, reads Seconds, tallies []Tally) Finding {
	table := Count(tallies, reads)
	f := judgeTable(q, table)
	if q.Gathering.Empty() {
		return f
	}
	if filled, differs := WithGatherers(table.Rooms, q.recent()); differs {
		f.IfSpared = new(judgeTable(q, Count(filled, reads)))
	}
	return f
}

func judgeTable(q Question, table *Table) Finding {
	reads := table.Seconds
	episode := SecondsOver(q.Episode).Intersect(reads)
	f := Finding{SinglesOut: table.singlesOut(episode), OutrightMs: table.outrightMs(episode)}
	for _, run := range table.Failures(0) {
		f.FailedMs += run.Span().Intersect(q.Episode).Length()
	}
	judged, counts := episode, func(Result) bool { return true }
	if failure, found := table.explains(q.Episode, episode); found {
		f.Standing, f.Failure = Failed, failure.Span()
		judged, counts = failure, func(r Result) bool { return r.Standing() == Failed }
	} else if table.clears(episode) {
		f.Standing = Healthy
	}
	turnout := table.Turnout(judged, counts)
	f.Result = turnout.Result
	for r, vote := range turnout.Voted {
		if vote == Abstains {
			continue
		}
		f.noteBouts(table.Rooms[r], q.Episode)
		first := int(episode.First - reads.First)
		if alike(table.Votes[r], first, episode.Len(), q.Cut) || alike(minorityVotes(table.Rooms[r].Counts), first, episode.Len(), q.Cut) {
			f.Alike, vote = f.Alike+1, WasHit
		}
		if inStep(table.Rooms[r].Counts, first, first+episode.Len(), q.Cut) {
			f.InStep++
			if wentDark(table.Rooms[r].Within(episode).Counts) {
				f.DarkInStep++
			}
		}
		if vote == WasHit && wentDark(table.Rooms[r].Within(Seconds{First: min(judged.First, episode.First), Next: episode.Next}).Counts) {
			f.Dark++
		}
		id := WitnessPrefix + table.Rooms[r].Room.String()
		hash := sha256.Sum256([]byte(id))
		f.Witnesses = append(f.Witnesses, verdict.Witness{Session: id, Participant: id, Affected: vote == WasHit})
		f.Sum.Add([2]uint64{binary.LittleEndian.Uint64(hash[:]), binary.LittleEndian.Uint64(hash[8:])}, vote == WasHit)
	}
	return f
}

// noteBouts counts a room by its bouts.
func (f *Finding) noteBouts(room Tally, episode clock.Span) {
	bouts := boutsIn(room.Counts)
	f.WithBouts += min(1, len(bouts))
	f.WithSharedBouts += min(1, len(boutsIn(asOnePerson(room).Counts)))
	// A vote is dated to the second, and the end of a loss a little less well than its start.
	const startMs, endMs = 1200, 1500
	coincides := func(b bout) bool {
		span := Seconds{First: room.First + int64(b.first), Next: room.First + int64(b.next)}.Span()
		return stat.Distance(span.From, episode.From) <= startMs && stat.Distance(span.To, episode.To) <= endMs
	}
	if i := slices.IndexFunc(bouts, coincides); i >= 0 {
		f.Coincide++
		if wentDark(room.Counts[bouts[i].first:bouts[i].next]) {
			f.DarkCoincide++
		}
	}
}

func wentDark(counts []Counts) bool {
	return slices.ContainsFunc(counts, func(c Counts) bool { return c[Dark] > c[Hit] })
}

// minorityVotes are a room's votes if a quarter of its sessions were enough, as when a relay fails only some of its clients.
func minorityVotes(counts []Counts) []Vote {
	votes := make([]Vote, len(counts))
	for i, c := range counts {
		votes[i] = WasFine
		if c.Total() == 0 {
			votes[i] = Abstains
		} else if troubled := int(c[Hit]) + int(c[Dark]); 4*troubled >= c.Total() {
			votes[i] = WasHit
		}
	}
	return votes
}

// alike reports whether a room was fine until an episode's first second, give or take one, and hit in most of those in which it then voted.
func alike(votes []Vote, first, seconds int, cut bool) bool {
	if first < 0 || seconds == 0 {
		return false
	}
	around := max(0, first-togetherSeconds)
	onset := slices.Index(votes[around:min(len(votes), first+togetherSeconds+1)], WasHit)
	if onset < 0 || around+onset > 0 && votes[around+onset-1] == WasHit {
		return false
	}
	if after := first + seconds + recoveryMs/1000 - 1; !cut && after < len(votes) && votes[after] == WasHit && !slices.Contains(votes[first+seconds-1:after], WasFine) {
		return false // its trouble outlasted the episode
	}
	var times [WasHit + 1]int
	for _, vote := range votes[around+onset : max(around+onset+1, first+seconds)] {
		times[vote]++
	}
	return times[WasHit] >= 2*times[WasFine]
}

// explains returns the failure that was under way as an episode began, or that covers half of it.
func (t *Table) explains(span clock.Span, episode Seconds) (failure Seconds, found bool) {
	start := SecondsOver(clock.Span{From: span.From - beforeStartMs, To: span.From + afterStartMs})
	runs := t.Failures(togetherSeconds)
	i := slices.IndexFunc(runs, func(run Seconds) bool {
		covered := run.Intersect(episode).Len()
		return run.Intersect(start).Len() > 0 || covered > 0 && 2*covered >= episode.Len()
	})
	if i < 0 {
		return failure, false
	}
	return runs[i], true
}

// clears reports whether the relay was healthy in most of an episode's seconds, and had failed in none.
func (t *Table) clears(episode Seconds) bool {
	healthy, voted := 0, 0
	for ; episode.Len() > 0; episode.First++ {
		switch r := t.Results[episode.First-t.Seconds.First]; {
		case r.Standing() == Failed:
			return false
		case r.Standing() == Healthy:
			healthy++
			fallthrough
		case r.Rooms > 0:
			voted++
		}
	}
	return healthy > 0 && 3*healthy >= 2*voted
}
