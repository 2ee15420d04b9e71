package scenario

// Shape is a family of rooms. Each pair is the least and the most.
type Shape struct {
	Name                    string
	People, Senders, Relays [2]int
}

// The shapes.
var (
	Call     = Shape{"call", [2]int{2, 2}, [2]int{2, 2}, [2]int{1, 2}}
	Tiny     = Shape{"tiny", [2]int{3, 5}, [2]int{1, 5}, [2]int{1, 2}}
	Panel    = Shape{"panel", [2]int{6, 16}, [2]int{3, 5}, [2]int{2, 3}}
	Host     = Shape{"host", [2]int{6, 40}, [2]int{1, 1}, [2]int{2, 3}}
	Webinar  = Shape{"webinar", [2]int{40, 160}, [2]int{1, 3}, [2]int{2, 4}}
	Hundreds = Shape{"hundreds", [2]int{200, 600}, [2]int{1, 3}, [2]int{3, 6}}
	Crowd    = Shape{"crowd", [2]int{1000, 2500}, [2]int{1, 3}, [2]int{4, 8}}
)

// Keynote is a room of exactly this size, with a relay for every 1,500 people.
func Keynote(size int) Shape {
	relays := 3 + size/1500
	return Shape{"keynote", [2]int{size, size}, [2]int{3, 3}, [2]int{relays, relays}}
}

// A shape is listed several times to make it likelier.
var (
	anyShape     = []Shape{Call, Tiny, Tiny, Panel, Panel, Panel, Panel, Host, Host, Host, Webinar, Webinar, Hundreds}
	severalRelay = anyShape[3:]
	largeShape   = []Shape{Webinar, Webinar, Webinar, Hundreds}
)
