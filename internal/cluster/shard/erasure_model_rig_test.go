package shard_test

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/shard"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/cluster/shard/eraser"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lane/watermark"
	"example.com/freezeframe/internal/lib/cborenc"
	"example.com/freezeframe/report"
)

// erasingRig gives a rig's shards the commands of registrations, erasures, growth and restores, in the order in which a router does.
type erasingRig struct{ *rig }

// try is do for a command that may be refused.
func (s *rigShard) try(kind command.Kind, body any) (result command.Result) {
	must(0, cborenc.Unmarshal(s.apply(command.Encode(kind, body)), &result))
	return result
}

func (r erasingRig) pass(ms int64) {
	r.now += ms
	for _, s := range r.shards {
		s.do(command.KindTick, &watermark.Tick{Now: r.now, Serving: true})
	}
}

func (r erasingRig) home(room string) *rigShard {
	homes := placement.Homes(room, r.shards[0].Settings().FoundingShards, len(r.shards))
	return r.shards[homes[slices.IndexFunc(homes, func(id uint32) bool { return must(r.shards[id].Locate(room)) != shard.Later })]]
}

func (r erasingRig) laneShard(home *rigShard, room command.Room, number int) *rigShard {
	if room.Runs == nil {
		room.Runs = []command.Run{{Shard: home.id, Among: home.Settings().FoundingShards}}
	}
	return r.shards[room.ShardOf(number)]
}

// assign takes a registration to its home, and returns the step that takes it on to the further lanes.
// Nobody acts on the results of one whose caller no longer waits.
func (r erasingRig) assign(c command.Assign, waits bool) (place func()) {
	home := r.home(c.Room)
	got := home.try(command.KindAssign, &c)
	for got.ErasedAt != 0 && waits {
		c.Now, c.NotBefore = max(c.Now, got.ErasedAt+1), got.ErasedAt
		got = home.try(command.KindAssign, &c)
	}
	return func() {
		for i, at := range got.Places {
			session := c.Sessions[i]
			if slices.Contains(got.Nameless, i) {
				session.Name = ""
			}
			if at.Number == 0 {
				continue
			}
			further := &command.Register{Lane: got.Room.Lane(c.Room, at.Number), Sessions: []report.Session{session}, Now: c.Now, NotBefore: c.NotBefore, Until: got.Until}
			placed := r.laneShard(home, got.Room, at.Number).try(command.KindRegister, further)
			if waits {
				r.bury(c.Room, placed.Erased)
			}
		}
	}
}

func (r erasingRig) bury(room string, sessions []command.ErasedSession) {
	if len(sessions) > 0 {
		r.home(room).do(command.KindErase, &command.Erase{Lane: command.LaneName{Room: room}, Sessions: sessions})
	}
}

// eraseIn erases a room, or a name in it. It returns the erasure's time, which is 0 if the room is unknown.
func (r erasingRig) eraseIn(room, participant string, now, repeats int64) int64 {
	home, first := r.home(room), command.Erase{Lane: command.LaneName{Room: room}, Participant: participant, Begin: true, Now: now, Repeats: repeats}
	begun := home.do(command.KindErase, &first)
	for number := range begun.Room.Numbers(1) {
		c, s := first, r.laneShard(home, begun.Room, number)
		c.Lane, c.Now, c.Begin = begun.Room.Lane(room, number), max(now, begun.ErasedAt), !c.OfName()
		r.bury(room, s.do(command.KindErase, &c).Erased)
		c.Begin = false
		s.do(command.KindErase, &c) // which for a name is a second copy
	}
	if begun.Room.Lanes > 0 {
		first.Begin, first.End, first.Now = false, first.OfName(), begun.ErasedAt
		home.do(command.KindErase, &first)
	}
	return begun.ErasedAt
}

func (r erasingRig) bar(room, participant string, at int64) (latest int64) {
	hashes := eraser.Hashes{Room: eraser.HashOf(room), Participant: eraser.HashOf(participant)}
	for _, s := range r.shards {
		latest = max(latest, s.do(command.KindErasePerson, hashes.ForEveryShard(at)).ErasedAt)
	}
	return latest
}

// erasePerson also returns its parts: the erasures in the rooms that the person joined after its time.
func (r erasingRig) erasePerson(participant string, now, repeats int64) (at int64, parts []madeErasure) {
	at = cmp.Or(repeats, now)
	latest := r.bar("", participant, at)
	if repeats == 0 && latest >= at {
		at = latest + 1
		r.bar("", participant, at)
	}
	joined := map[string]int64{}
	for _, stay := range r.stays(participant) {
		joined[stay.Room] = max(joined[stay.Room], stay.Member.From)
	}
	for _, room := range slices.Sorted(maps.Keys(joined)) {
		part := madeErasure{room: room, participant: participant, at: r.eraseIn(room, participant, now, repeats)}
		if joined[room] > at {
			parts = append(parts, part)
		}
	}
	return at, parts
}

// stays returns all that the shards hold of a participant, even if it has expired.
func (r erasingRig) stays(participant string) (all []scan.Stay) {
	for _, s := range r.shards {
		q := &scan.StaysQuestion{Participant: participant, Span: clock.Always, Expired: true, Limit: 100}
		for more := true; more; {
			page := must(s.Stays(context.Background(), q))
			for _, stay := range page.List {
				all, q.After = append(all, stay), new(stay.Key())
			}
			more = page.More
		}
	}
	return all
}

func (r erasingRig) addShard() {
	added, settings := &rigShard{id: uint32(len(r.shards)), disk: vfs.NewMem()}, r.shards[0].Settings()
	r.open(added)
	r.shards = append(r.shards, added)
	tell := func() {
		settings.MapVersion++
		for _, s := range r.shards {
			s.do(command.KindSettings, &settings)
		}
	}
	settings.Shards++
	tell()
	r.pass(1)
	if added.ShardsForRooms() < settings.Shards {
		r.buryAgain(must(r.shards[0].ErasedSessions(context.Background(), &eraser.StandingQuestion{})), r.now)
		added.do(command.KindErasePerson, &command.ErasePerson{Inherited: must(r.shards[0].ErasedPeople(added.id)), Complete: true})
	}
	settings.RoomShards = added.ShardsForRooms()
	tell()
}

// backUp returns the shards' logs.
func (r erasingRig) backUp() (logs [][][]byte) {
	for _, s := range r.shards {
		logs = append(logs, slices.Clone(s.log))
	}
	return logs
}

func (r erasingRig) restore(logs [][][]byte) {
	r.close()
	r.shards = nil
	for id, log := range logs {
		s := &rigShard{id: uint32(id), disk: vfs.NewMem()}
		r.shards = append(r.shards, s)
		r.open(s)
		for _, entry := range log {
			s.apply(entry)
		}
	}
	r.pass(1)
}

func (r erasingRig) buryAgain(sessions []command.ErasedSession, at int64) {
	for _, s := range r.shards {
		if len(sessions) > 0 {
			s.do(command.KindErasePerson, &command.ErasePerson{Sessions: sessions, At: at})
		}
	}
}

// repeat makes an erasure again. One that is known by its hashes needs the shards to have its ids.
func (r erasingRig) repeat(room, participant string, at int64, byHashes bool) {
	lacksRoom := room != "" && must(r.home(room).Standing(&eraser.StandingQuestion{Room: room})).Room.Lanes == 0
	switch {
	case byHashes && (lacksRoom || participant != "" && len(r.stays(participant)) == 0):
		r.bar(room, participant, at)
	case room == "":
		r.erasePerson(participant, r.now, at)
	default:
		r.eraseIn(room, participant, r.now, at)
	}
}
