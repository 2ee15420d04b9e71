package offline

import "example.com/freezeframe/internal/diagnosis/relayvote"

// totals returns the totals of all relays. A second that an export has totals of is taken from those, unless the recording's own rooms are more.
func (rs *Rooms) totals(seconds relayvote.Seconds) []relayvote.Tally {
	var pieces []relayvote.Tally
	for name := range rs.relays {
		for _, t := range rs.tallies(relayvote.Want{Relay: name, Seconds: seconds}, true) {
			t.Room = relayvote.PieceID(name, t.Room)
			pieces = append(pieces, t)
		}
	}
	exported := relayvote.AppendWithin(nil, seconds, rs.exportedTotals...)
	if len(exported) == 0 {
		return pieces
	}
	return fullest(seconds, relayvote.AddUp(relayvote.WithoutErased(pieces), seconds), exported)
}

// piecesOf returns one room's part of the totals.
func (rs *Rooms) piecesOf(id string, seconds relayvote.Seconds) (pieces []relayvote.Tally) {
	if rs.rooms[id] == nil {
		return nil
	}
	for relay, tallies := range rs.talliesOf(rs.rooms[id]) {
		for _, t := range relayvote.AppendWithin(nil, seconds, tallies...) {
			t.Room = relayvote.PieceID(relay, t.Room)
			pieces = append(pieces, t)
		}
	}
	return pieces
}

// troubledRooms names the rooms that have a MostlyTroubled tally on some relay.
func (rs *Rooms) troubledRooms(seconds relayvote.Seconds) map[relayvote.RoomID]string {
	names := map[relayvote.RoomID]string{}
	for name, on := range rs.relays {
		troubled := map[relayvote.RoomID]bool{}
		for _, t := range rs.tallies(relayvote.Want{Relay: name, Seconds: seconds}, false) {
			troubled[t.Room] = troubled[t.Room] || t.MostlyTroubled()
		}
		for r := range on.rooms {
			if id := relayvote.IDOf(name, r.id); troubled[id] {
				names[id] = r.id
			}
		}
	}
	return names
}
