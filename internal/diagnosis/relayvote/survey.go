package relayvote

import "example.com/freezeframe/internal/lane/clock"

// Votes compare single seconds, and so show only a fault that hits people together. A relay can also fail them one at a time:
// each at moments of their own (chronic.go), or each as they join (newcomers.go). Only a longer time shows that.

// Survey is how all of a relay's rooms fared in the minutes around the start of an episode. The ticket's own room is among them.
type Survey struct {
	// Chronic is the stretch with the episode in it in which people had most bouts of trouble. It is nil if none had many.
	Chronic   *Chronic
	Newcomers Newcomers
}

// Surveyed returns the seconds that a survey needs, of the time that its verdict may read.
func (q Question) Surveyed(verdictReads clock.Span) Seconds {
	const reachMs = ChronicSeconds * 1000
	around := clock.Instant(q.Episode.From).Widen(reachMs, reachMs)
	return SecondsOver(around).Intersect(readable(verdictReads))
}

// SurveyOf answers a question from the tallies of the seconds that are Surveyed.
func SurveyOf(q Question, reads Seconds, tallies []Tally) Survey {
	rooms, episode := Sum(tallies, reads), SecondsOver(q.Episode)
	if q.Inward {
		return Survey{Chronic: inwardAround(rooms, reads, episode.First)}
	}
	return Survey{Chronic: ChronicAround(rooms, reads, episode.First), Newcomers: newcomersAround(rooms, episode)}
}

// Present counts the rooms that voted in some seconds, and their people.
func Present(rooms []Tally, seconds Seconds) (voted, people int) {
	for _, room := range rooms {
		if counts := room.Within(seconds).Counts; len(counts) > 0 {
			voted, people = voted+1, people+peopleIn(counts)
		}
	}
	return voted, people
}

func peopleIn(counts []Counts) int {
	present := make([]int64, len(counts))
	for i, c := range counts {
		present[i] = int64(c.Total())
	}
	return int(lasting(present))
}
