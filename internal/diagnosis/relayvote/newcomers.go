package relayvote

import (
	"cmp"
	"slices"

	"example.com/freezeframe/internal/diagnosis/stat"
)

// A relay that lets no new connection in goes on serving those whom it has. They say nothing of a newcomer's failure to connect,
// and only other newcomers do. Counts name nobody, but a room grows by each: among the fine if they got in, and among the troubled if not.

const (
	// Those who came up to newcomersBefore seconds before somebody are compared with them, and those who came up to newcomersAfter later.
	newcomersBefore, newcomersAfter = 20, 60
	// A count is taken over steadySeconds, which is more than most trouble of a person's own lasts, and than it takes to connect.
	steadySeconds = 10
	// A change must hold for holdSeconds, so that a report that is dated a second off adds nobody.
	holdSeconds = 3
	// Whoever votes that they get nothing for tryingSeconds is no longer just connecting.
	tryingSeconds = 4
)

// Newcomers counts those who came to a relay at about one time.
type Newcomers struct {
	// Admitted got their streams. Refused got none and went on trying, in RefusedRooms.
	Admitted, Refused, RefusedRooms int
	// Served is all who were getting their streams, whenever they came.
	Served int
}

// newcomersAround counts them for somebody who tried to connect in some seconds.
func newcomersAround(rooms []Tally, tried Seconds) (n Newcomers) {
	// An app that gives up and tries again is refused only now and then, so everybody counts who was refused at any time around the attempt.
	around := Seconds{First: tried.First - newcomersBefore, Next: tried.First + newcomersAfter}
	refusing := tried.Intersect(around)
	for _, room := range rooms {
		if refused, during := refusedIn(room, around); refused > 0 {
			n.Refused, n.RefusedRooms = n.Refused+refused, n.RefusedRooms+1
			refusing = Seconds{First: min(refusing.First, during.First), Next: max(refusing.Next, during.Next)}
		}
	}
	// Those who got in before the first was refused, or after the last, may only show that the fault had not begun or was over.
	for _, room := range rooms {
		before, after := steadyBefore(room, refusing.First), steadyBefore(room, refusing.Next)
		grown := after.fine + after.troubled - before.fine - before.troubled
		n.Served += after.fine
		n.Admitted += max(0, min(grown, after.fine-before.fine), admittedIn(room.Within(refusing).Counts))
	}
	return n
}

// refusedIn returns the most of a room's people who were trying in vain at one time in some seconds, and from when to when any were.
// They are those in lasting trouble whom the room has beyond all who were fine lately, and beyond those who are always in trouble.
func refusedIn(room Tally, around Seconds) (refused int, during Seconds) {
	troubled := func(c Counts) int { return c.Total() - int(c[Fine]) }
	served, always := 0, 0
	if slices.ContainsFunc(room.Counts, func(c Counts) bool { return c[Fine] > 0 }) {
		always = leastOf(room.Within(room.Seconds()).Counts, troubled)
	}
	lately := room.Within(Seconds{First: around.First - steadySeconds, Next: around.Next})
	for next := 1; next <= len(lately.Counts); next++ {
		served = max(served, leastOf(lately.Counts[max(0, next-holdSeconds):next], fineIn))
		if next < tryingSeconds {
			continue
		}
		trying := lately.Counts[next-tryingSeconds : next]
		if people := min(leastOf(trying, Counts.Total)-served, leastOf(trying, troubled)-always); people > 0 {
			during.Next = lately.First + int64(next)
			refused, during.First = max(refused, people), cmp.Or(during.First, during.Next-tryingSeconds)
		}
	}
	return refused, during
}

func fineIn(c Counts) int { return int(c[Fine]) }

func leastOf(counts []Counts, of func(Counts) int) int {
	return of(slices.MinFunc(counts, func(a, b Counts) int { return of(a) - of(b) }))
}

func mostOf(counts []Counts, of func(Counts) int) int {
	return of(slices.MaxFunc(counts, func(a, b Counts) int { return of(a) - of(b) }))
}

// admittedIn counts those who joined a room and were fine, one by one, as in a busy room those who leave hide them from its size.
func admittedIn(counts []Counts) (admitted int) {
	for i := holdSeconds; i+holdSeconds <= len(counts); i++ {
		before, after := counts[i-holdSeconds:i], counts[i:i+holdSeconds]
		admitted += max(0, min(leastOf(after, fineIn)-mostOf(before, fineIn), leastOf(after, Counts.Total)-mostOf(before, Counts.Total)))
	}
	return admitted
}

type headcount struct{ fine, troubled int }

// steadyBefore returns how a room's people usually fared in the last seconds before one.
func steadyBefore(room Tally, next int64) headcount {
	var fine, troubled []int64
	for _, c := range room.Within(Seconds{First: next - steadySeconds, Next: next}).Counts {
		fine, troubled = append(fine, int64(c[Fine])), append(troubled, int64(c[Hit])+int64(c[Dark]))
	}
	return headcount{int(stat.Median(fine)), int(stat.Median(troubled))}
}
