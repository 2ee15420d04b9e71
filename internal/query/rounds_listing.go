package query

import (
	"slices"

	"example.com/freezeframe/internal/lane/scan"
)

// A verdict lists its first hundred witnesses by session id. No lane knows where the room's hundredth lies, so each group of
// lanes would look up a hundred of its own. But it lies at about the same id for all of a storm's tickets. They say so, and
// the lanes list nobody after it. A list that is full all the same is the true one. If it is not, the round is asked again.

const (
	// guessedFrom lanes, the guess is worth a round that is repeated now and then.
	guessedFrom = 8
	// longestGuessed keeps a list of all witnesses from being guessed at.
	longestGuessed = 256
	// A guess only grows, so it is dropped after guessUses, in case one ticket has made it useless.
	guessUses = 2000
)

// listingGuess is the last session id that a room's recent tickets have listed.
type listingGuess struct {
	upTo string
	uses int
}

// listing returns rounds that guess how far the lanes need to list witnesses.
func (d *Service) listing(room string, ask rounds) rounds {
	return func(q *scan.Question) (*scan.Answer, error) {
		if !listsAFew(q) {
			return ask(q)
		}
		guess, _ := d.listings.Get(room)
		guess.uses++
		if guess.uses > guessUses {
			guess = listingGuess{}
		}
		d.listings.Add(room, guess)
		if guess.upTo != "" {
			answer, err := ask(listingUpTo(q, guess.upTo))
			if err != nil || lastListed(q, answer) != "" {
				return answer, err
			}
		}
		answer, err := ask(q)
		if err == nil {
			guess, _ = d.listings.Get(room)
			d.listings.Add(room, listingGuess{max(guess.upTo, lastListed(q, answer)), guess.uses})
		}
		return answer, err
	}
}

func listsAFew(q *scan.Question) bool {
	most := 0
	for i := 0; q.Windows != nil && i < len(q.Windows.Probes); i++ {
		most = max(most, q.Windows.Probes[i].Witnesses)
	}
	return most > 0 && most <= longestGuessed
}

func listingUpTo(q *scan.Question, session string) *scan.Question {
	guessed := *q
	guessed.Windows = new(*q.Windows)
	guessed.Windows.Probes = slices.Clone(q.Windows.Probes)
	for i := range guessed.Windows.Probes {
		guessed.Windows.Probes[i].ListUpTo = session
	}
	return &guessed
}

// lastListed returns the last session of all an answer's lists, or nothing if one of them is not full.
func lastListed(q *scan.Question, answer *scan.Answer) (session string) {
	if answer.Windows == nil {
		return ""
	}
	for i := range answer.Windows.Probes {
		listed := answer.Windows.Probes[i].Witnesses
		if len(listed) < q.Windows.Probes[i].Witnesses {
			return ""
		}
		if len(listed) > 0 {
			session = max(session, listed[len(listed)-1].Session)
		}
	}
	return session
}
