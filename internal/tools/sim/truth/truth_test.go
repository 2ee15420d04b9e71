package truth

import (
	"fmt"
	"iter"
	"slices"
	"strings"
	"testing"

	"example.com/freezeframe/internal/tools/sim/dice"
	"example.com/freezeframe/internal/tools/sim/world"
	"example.com/freezeframe/report"
)

const opens = 1_799_000_000_000

func seconds(from, to float64) world.Span {
	return world.Span{From: opens + int64(from*1000), To: opens + int64(to*1000)}
}

type cast struct {
	world.Room
	people map[string]*world.Person
}

// newCast reads people such as "Host@a ann@b": a capital sends, and the relay follows the @.
func newCast(list string) *cast {
	c := &cast{people: map[string]*world.Person{}}
	var all []*world.Person
	for word := range strings.FieldsSeq(list) {
		id, relay, _ := strings.Cut(word, "@")
		p := world.NewPerson(dice.Key(1).Named(id), report.Session{ID: id, Participant: id, JoinedAt: opens}, relay, opens+100_000)
		if id != strings.ToLower(id) {
			p.Publish(report.Audio, 50, 33)
			p.Publish(report.Video, 30, 600)
			c.Stage = append(c.Stage, p)
		}
		c.people[id], all = p, append(all, p)
	}
	c.Software, c.Present = world.Software{KeyFrameWait: 100}, func(int64) iter.Seq[*world.Person] { return slices.Values(all) }
	return c
}

// cut is a blackout at a person, or at a relay and its peer.
func (c *cast) cut(site world.Site, span world.Span, where ...string) {
	f := &world.Fault{Site: site, Effect: world.Blackout, Span: span, Key: dice.Key(span.From), Relay: where[0], Peer: where[len(where)-1]}
	for _, id := range where {
		if p := c.people[id]; p != nil {
			f.Who = append(f.Who, p)
		}
	}
	c.Inject(f)
}

func (c *cast) answer(id string) string {
	t, graded := Of(&c.Room, []*world.Person{c.people[id]}, seconds(10, 70))
	if !graded {
		return "borderline"
	}
	text := strings.TrimSpace(t.Side + " " + t.Culprit)
	for _, b := range t.Also {
		text += fmt.Sprintf(" or %s %s", b.Side, b.Culprit)
	}
	if !t.Decidable {
		text += ", undecidable"
	}
	return text
}

func TestOf(t *testing.T) {
	const webinar = "Host@a ann@a bob@b cy@b"
	fault := seconds(30, 36)
	for _, c := range []struct {
		name, people string
		play         func(*cast)
		want         map[string]string
	}{
		{"uplink", webinar, func(c *cast) { c.cut(world.Uplink, fault, "Host") },
			map[string]string{"Host": "sender Host", "bob": "sender Host"}},
		{"uplink, with no word from the sender", webinar, func(c *cast) {
			c.cut(world.Uplink, fault, "Host")
			c.people["Host"].Lacks = world.SenderLost
		}, map[string]string{"bob": "sender Host, undecidable"}},
		{"relay", webinar, func(c *cast) { c.cut(world.RelayOut, fault, "b") },
			map[string]string{"bob": "relay b", "ann": "none", "Host": "borderline"}},
		{"link", webinar, func(c *cast) { c.cut(world.Link, fault, "b", "a") },
			map[string]string{"bob": "relay b or relay a", "ann": "none"}},
		{"downlink", webinar, func(c *cast) { c.cut(world.Downlink, fault, "bob") },
			map[string]string{"bob": "viewer bob", "cy": "none", "Host": "none"}},
		{"an office that is a whole relay", webinar, func(c *cast) { c.cut(world.Downlink, fault, "bob", "cy") },
			map[string]string{"bob": "viewer bob, undecidable"}},
		{"a call on two relays", "Ann@a Bob@b", func(c *cast) { c.cut(world.Downlink, fault, "Bob") },
			map[string]string{"Bob": "viewer Bob, undecidable"}},
		{"a call on one relay", "Ann@a Bob@a", func(c *cast) { c.cut(world.Downlink, fault, "Bob") },
			map[string]string{"Bob": "viewer Bob"}},
		{"half a second", webinar, func(c *cast) { c.cut(world.Downlink, seconds(30, 30.5), "bob") },
			map[string]string{"bob": "borderline"}},
		{"a blink", webinar, func(c *cast) { c.cut(world.Downlink, seconds(30, 30.1), "bob") },
			map[string]string{"bob": "none"}},
		{"the worse of two", webinar, func(c *cast) {
			c.cut(world.Uplink, fault, "Host")
			c.cut(world.Downlink, seconds(45, 60), "bob")
			c.cut(world.Downlink, seconds(45, 52), "ann")
		}, map[string]string{"bob": "viewer bob", "cy": "sender Host", "ann": "borderline"}},
		{"asleep through it", webinar, func(c *cast) {
			c.cut(world.Uplink, fault, "Host")
			c.people["bob"].Spells = []world.Spell{{Kind: world.Asleep, Span: seconds(20, 50)}}
			c.people["cy"].Spells = []world.Spell{{Kind: world.Asleep, Span: seconds(20, 32)}}
		}, map[string]string{"bob": "none", "cy": "sender Host, undecidable"}},
	} {
		room := newCast(c.people)
		c.play(room)
		for id, want := range c.want {
			if got := room.answer(id); got != want {
				t.Errorf("%s: %s gets %q, want %q", c.name, id, got, want)
			}
		}
	}
}
