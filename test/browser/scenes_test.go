package browser_test

import (
	"cmp"
	"time"

	"example.com/freezeframe/test/browser/relay"
)

// scene is one room with one fault, and the blame that each ticket must get.
type scene struct {
	name string
	// why says what happens, for a scene that is kept as a case.
	why string
	// cast defaults to webinar.
	cast []member
	// beside names another scene, whose relays this room is on.
	beside string
	// shares makes the senders' video a shared screen.
	shares bool
	// ignoreDTX has mediasoup forward no silence.
	ignoreDTX bool
	// alone names a participant who needs a browser of their own.
	alone         string
	needsChromium bool
	// fault returns when it is over.
	fault   func(r room)
	tickets map[string]blame
	// shows is, by session, a pattern that one of its reports must match in the room's export.
	shows map[string]string
}

// relayID is what reports and verdicts call one of the scene's relays.
// One id is one server in every room, and each scene has servers of its own.
func (sc scene) relayID(relay string) string { return relay + "-of-" + cmp.Or(sc.beside, sc.name) }

// member is a part in a cast. All are on one forwarding unit, and a relay is a label on some of its links.
type member struct {
	id, relay string
	sends     bool
	skew      time.Duration
	// noSocket leaves the page only JSON posts, and staleToken makes it renew its token before it can report.
	noSocket, staleToken bool
	// On mediasoup, blocked drops all its packets from the start, and headset gives it a microphone that can be unplugged.
	blocked, headset bool
}

var (
	webinar = []member{
		{id: "host", relay: "r1", sends: true, skew: -2900 * time.Millisecond},
		{id: "anna", relay: "r1", skew: 3000 * time.Millisecond},
		{id: "ben", relay: "r1", skew: -1200 * time.Millisecond, staleToken: true},
		{id: "cleo", relay: "r2", skew: 2100 * time.Millisecond},
		{id: "dev", relay: "r2", skew: -3000 * time.Millisecond, noSocket: true},
	}
	duet = []member{webinar[0], {id: "anna", relay: "r1", sends: true, skew: 3000 * time.Millisecond}}

	nobody       = blame{Side: "none"}
	hostsUplink  = blame{"sender", "uplink", "host"}
	secondRelay  = blame{"relay", "relay", "r2"}
	annasNetwork = blame{"viewer", "downlink", "anna"}

	heavyLoss = relay.Fault{Loss: 0.45}
	blackout  = relay.Fault{Loss: 1}
)

var mainScenes = []scene{
	{
		name:    "sender-cap",
		fault:   func(r room) { spoil(relay.Fault{Kbps: 40}, faultLength, r["host"].Up) },
		tickets: map[string]blame{"anna": hostsUplink, "cleo": hostsUplink, "host": hostsUplink},
	},
	{
		name:    "relay-loss",
		fault:   func(r room) { spoil(heavyLoss, faultLength, r["cleo"].Down, r["dev"].Down) },
		tickets: map[string]blame{"cleo": secondRelay, "dev": secondRelay},
	},
	{
		name:    "viewer-loss",
		fault:   func(r room) { spoil(heavyLoss, faultLength, r["anna"].Down) },
		tickets: map[string]blame{"anna": annasNetwork},
	},
	{
		name:    "camera-off",
		fault:   func(r room) { toggle(r["host"], "unplugCamera") },
		tickets: map[string]blame{"anna": nobody, "cleo": nobody},
	},
}

var moreScenes = []scene{
	{
		name:    "sender-blackout",
		fault:   func(r room) { spoil(blackout, 6*time.Second, r["host"].Up) },
		tickets: map[string]blame{"anna": hostsUplink, "dev": hostsUplink, "host": hostsUplink},
	},
	{
		name:    "sender-blip",
		fault:   func(r room) { spoil(blackout, 1500*time.Millisecond, r["host"].Up, r["host"].Down) },
		tickets: map[string]blame{"anna": hostsUplink, "dev": hostsUplink, "host": hostsUplink},
	},
	// A blip may fall between its viewers' checks, and a call this young has too few to show that the relay lost none.
	neighbourOf("sender-blip"),
	neighbourOf("sender-loss"),
	{
		name:    "sender-loss",
		fault:   func(r room) { spoil(heavyLoss, faultLength, r["host"].Up) },
		tickets: map[string]blame{"anna": hostsUplink, "dev": hostsUplink, "host": hostsUplink},
	},
	{
		name:    "relay-blackout",
		fault:   func(r room) { spoil(blackout, 3*time.Second, r["cleo"].Down, r["dev"].Down) },
		tickets: map[string]blame{"cleo": secondRelay, "dev": secondRelay, "anna": nobody},
	},
	{
		name:    "viewer-blackout",
		fault:   func(r room) { spoil(blackout, 6*time.Second, r["anna"].Down, r["anna"].Up) },
		tickets: map[string]blame{"anna": annasNetwork, "ben": nobody, "host": nobody},
	},
	{
		name:    "viewer-cap",
		fault:   func(r room) { spoil(relay.Fault{Kbps: 80}, faultLength, r["anna"].Down) },
		tickets: map[string]blame{"anna": annasNetwork, "ben": nobody},
	},
	{
		name:    "duet-uplink",
		cast:    duet,
		fault:   func(r room) { spoil(heavyLoss, faultLength, r["host"].Up) },
		tickets: map[string]blame{"anna": hostsUplink, "host": hostsUplink},
	},
	{
		name:    "duet-downlink",
		cast:    duet,
		fault:   func(r room) { spoil(heavyLoss, faultLength, r["anna"].Down) },
		tickets: map[string]blame{"anna": annasNetwork},
	},
	{
		name:          "starved-sender",
		alone:         "host",
		needsChromium: true,
		fault:         func(r room) { r["host"].inChromium().starve(faultLength) },
		tickets:       map[string]blame{"anna": {"sender", "device", "host"}, "host": {"sender", "device", "host"}},
	},
	{
		name:          "starved-viewer",
		alone:         "anna",
		needsChromium: true,
		fault:         func(r room) { r["anna"].inChromium().starve(faultLength) },
		tickets:       map[string]blame{"anna": {"viewer", "device", "anna"}, "ben": nobody},
	},
	{
		name:          "stalled-sender",
		alone:         "host",
		needsChromium: true,
		fault:         func(r room) { r["host"].inChromium().renderers().stall(4 * time.Second) },
		tickets:       map[string]blame{"anna": hostsDevice, "dev": hostsDevice, "host": hostsDevice},
	},
	{
		name:          "stalled-viewer",
		alone:         "anna",
		needsChromium: true,
		fault:         func(r room) { r["anna"].inChromium().renderers().stall(faultLength) },
		tickets:       map[string]blame{"anna": {"viewer", "device", "anna"}, "ben": nobody},
	},
	{
		name:    "muted",
		fault:   func(r room) { toggle(r["host"], "disableTracks") },
		tickets: map[string]blame{"anna": nobody, "host": nobody},
	},
	{
		name:    "encodings-off",
		fault:   func(r room) { toggle(r["host"], "muteByEncodings") },
		shows:   map[string]string{"host": `"muted":true`},
		tickets: map[string]blame{"anna": nobody, "host": nobody},
	},
	{
		name:    "encodings-halted",
		fault:   func(r room) { toggle(r["host"], "deactivateEncodings") },
		shows:   map[string]string{"host": `"limited":"other"`},
		tickets: map[string]blame{"anna": {Side: "inconclusive"}, "host": {Side: "inconclusive"}},
	},
	{
		name:    "still-screen",
		shares:  true,
		fault:   func(r room) { toggle(r["host"], "holdScreen") },
		tickets: map[string]blame{"anna": nobody, "host": nobody},
	},
	{
		name:          "hidden-tabs",
		needsChromium: true,
		fault: func(r room) {
			r["anna"].inChromium().minimize(true)
			r["host"].inChromium().minimize(true)
			time.Sleep(faultLength)
			r["anna"].inChromium().minimize(false)
			r["host"].inChromium().minimize(false)
		},
		tickets: map[string]blame{"anna": nobody, "ben": nobody},
	},
}

// neighbourOf is a healthy room on a scene's first relay, which shows that the relay worked.
func neighbourOf(name string) scene {
	return scene{
		name:    name + "-neighbour",
		beside:  name,
		cast:    webinar[:3],
		fault:   func(room) { time.Sleep(faultLength) },
		tickets: map[string]blame{"anna": nobody, "host": nobody},
	}
}

func spoil(fault relay.Fault, length time.Duration, paths ...*relay.Path) {
	for _, path := range paths {
		path.Set(fault)
		defer path.Set(relay.Fault{})
	}
	time.Sleep(length)
}

func toggle(p *participant, function string) {
	p.call(function, true)
	time.Sleep(faultLength)
	p.call(function, false)
}

func (p *participant) inChromium() chromiumWindow { return p.window.(chromiumWindow) }
