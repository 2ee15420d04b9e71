package relayvote

import "slices"

// ChronicLevel is the least Level of a chronic fault.
const ChronicLevel = chronicPermille

// Level returns for how many thousandths of some seconds the people of a relay's rooms were in trouble of their own.
// Each room weighs alike, and of several the worst is left out, as one bad line may be much of a small room.
// Unlike a Chronic's Permille it moves smoothly, also where most rooms have no bout in so short a time.
func Level(rooms []Tally, seconds Seconds) int64 {
	var shares []int64
	for _, room := range rooms {
		if counts := room.Within(seconds).Counts; len(counts) > 0 && 3*len(counts) >= seconds.Len() {
			shares = append(shares, troubledPermille(counts))
		}
	}
	if slices.Sort(shares); len(shares) >= LeastChronicRooms {
		shares = shares[:len(shares)-1]
	}
	var sum int64
	for _, share := range shares {
		sum += share
	}
	return sum / int64(max(1, len(shares)))
}
