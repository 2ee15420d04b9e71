package relayvote

import (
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
	until := min(tried.Next, tried.First+newcomersAfter)
	for _, room := range rooms {
		before, after := steadyBefore(room, tried.First-newcomersBefore), steadyBefore(room, until)
		if before.fine == 0 && after.fine == 0 {
			before = headcount{} // nobody there has been served, however long ago they came
		}
		grown := after.fine + after.troubled - before.fine - before.troubled
		n.Served += after.fine
		n.Admitted += max(0, min(grown, after.fine-before.fine), admittedIn(room.Within(Seconds{First: tried.First, Next: until}).Counts))
		if refused := min(grown, after.troubled-before.troubled); refused > 0 {
			n.Refused, n.RefusedRooms = n.Refused+refused, n.RefusedRooms+1
		}
	}
	return n
}

// admittedIn counts those who joined a room and were fine, one by one, as in a busy room those who leave hide them from its size.
func admittedIn(counts []Counts) (admitted int) {
	// A count must hold for three seconds, and so must the one before it. A report that is dated a second off then adds nobody.
	const holds = 3
	least := func(counts []Counts, of func(Counts) int) int {
		return of(slices.MinFunc(counts, func(a, b Counts) int { return of(a) - of(b) }))
	}
	most := func(counts []Counts, of func(Counts) int) int {
		return of(slices.MaxFunc(counts, func(a, b Counts) int { return of(a) - of(b) }))
	}
	fine := func(c Counts) int { return int(c[Fine]) }
	for i := holds; i+holds <= len(counts); i++ {
		before, after := counts[i-holds:i], counts[i:i+holds]
		admitted += max(0, min(least(after, fine)-most(before, fine), least(after, Counts.Total)-most(before, Counts.Total)))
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
