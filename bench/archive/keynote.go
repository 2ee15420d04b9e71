package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/tools/sim/mix"
	"example.com/freezeframe/internal/tools/sim/world"
	"example.com/freezeframe/report"
)

const (
	keynoteLength = 8 * time.Minute
	// deliverEvery, in ms, is far less than the lateness allowance.
	deliverEvery = 5000
)

func (p *past) keynote() (*mix.Mix, error) {
	return mix.New(mix.Config{Seed: 1, Start: p.Keynote, Length: keynoteLength, Seats: p.Seats, Keynote: p.Seats, Prefix: "keynote-"})
}

// source gives one session's reports in their stored form.
type source struct {
	*world.Stream
	at     command.Address
	layout *report.Layout
}

// until visits the reports that arrive before a time. The row is valid only during the visit.
func (s *source) until(now int64, visit func(row []byte)) (err error) {
	var r report.Report
	var row report.Row
	var encoded []byte
	for next, more := s.Peek(); more && next.At < now && err == nil; next, more = s.Peek() {
		s.Next(&r)
		encoded = report.AppendLayout(encoded[:0], &r)
		if s.layout == nil || s.layout.Encoded != string(encoded) {
			s.layout, err = report.ParseLayout(encoded)
		}
		row.Set(&r)
		encoded = row.Append(encoded[:0])
		visit(encoded)
	}
	return err
}

// playKeynote puts the keynote through the shards as a cluster would, and closes them.
func playKeynote(ctx context.Context, p *past, replicas []*replica) error {
	m, err := p.keynote()
	err = errors.Join(err, each(replicas, func(r *replica) error { return errors.Join(r.open(), r.tick(p.Keynote-1000)) }))
	if err != nil {
		return err
	}
	room, sources := m.Room(0).ID, make([][]*source, shards)
	for nth, more := 0, true; more; nth++ {
		more = false
		for seat := range p.Seats {
			if stream := m.Stream(seat, nth); stream != nil {
				at, err := register(replicas, room, stream.Person.Session)
				if err != nil {
					return err
				}
				sources[at.Shard], more = append(sources[at.Shard], &source{Stream: stream, at: at}), true
			}
		}
	}
	return each(replicas, func(r *replica) (err error) {
		// Stragglers come up to 90 s late, and then the allowance passes.
		for now, end := p.Keynote, p.Keynote+keynoteLength.Milliseconds()+240_000; now < end && err == nil; now += 1000 {
			if (now-p.Keynote)%deliverEvery == 0 {
				err = deliver(r, sources[r.id], now)
			}
			err = errors.Join(err, r.tick(now))
			if err == nil && (now-p.Keynote)%sealMs == sealMs-1000 {
				err = r.seal(ctx)
			}
		}
		return errors.Join(err, r.Close())
	})
}

// register sends the commands that a router would.
func register(replicas []*replica, room string, s report.Session) (command.Address, error) {
	home, sessions := replicas[homeOf(room)], []report.Session{s}
	result, err := home.control(command.KindAssign, &command.Assign{Room: room, Sessions: sessions, Now: s.JoinedAt, LaneSize: placement.DefaultLaneSize})
	if err == nil && result.Places[0].Number > 0 {
		name := command.LaneName{Room: room, Home: result.Room.Home, Number: result.Places[0].Number}
		if result.Room.Runs == nil {
			result.Room.Runs = []command.Run{{Shard: home.id, Among: shards}}
		}
		result, err = replicas[result.Room.ShardOf(name.Number)].control(command.KindRegister, &command.Register{Lane: name, Sessions: sessions, Now: s.JoinedAt})
	}
	if err != nil {
		return command.Address{}, err
	}
	return result.Places[0].Address, nil
}

func deliver(r *replica, sources []*source, now int64) (err error) {
	entry := command.NewReports(nil)
	var part command.Part
	for _, s := range sources {
		var sent *report.Layout
		err = errors.Join(err, s.until(now, func(row []byte) {
			part = (command.Part{Address: s.at, LayoutHash: s.layout.Hash, Rows: command.AppendRow(part.Rows[:0], row)})
			if sent != s.layout {
				part.Layout, sent = []byte(s.layout.Encoded), s.layout
			}
			entry = command.AppendPart(entry, &part)
		}))
	}
	result, failed := r.apply(entry)
	for err = errors.Join(err, failed); len(result) > 0 && err == nil; {
		var outcome command.Outcome
		outcome, result, err = command.NextOutcome(result)
		if outcome.Status != command.Accepted {
			return fmt.Errorf("a shard refused reports, with status %d", outcome.Status)
		}
	}
	return err
}
