package column

import "example.com/freezeframe/report"

// class is what a column holds. The columns of a class share their odds.
type class uint8

const (
	// Every piece has these.
	headFlags   class = iota
	headSeq           // how far seq is from one more than the report before
	headDur           // whole milliseconds
	headDurPart       // the thousandths that are left
	headT             // how far t is from the t before plus dur
	// These have a value for each loose report.
	headLooseEnd // less t
	headLooseErr

	rtt
	uplink
	audioPackets
	audioLost
	audioKbps
	audioJitter
	concealed
	silent
	videoPackets
	videoLost
	videoKbps
	videoJitter
	frames // sent or received
	decoded
	freezes
	freezeMs
	// Version 2 adds these.
	responses
	unheard
	classes

	headColumns = rtt
)

// way is how a column may be predicted, other than by one number, its centre.
type way uint8

const (
	byNothing way = iota
	byStep        // a gauge stays where it was
	byTimer       // an interval after a late timer is that much shorter
	byPeers       // all who receive a track count nearly the same at the same time
	byPackets     // a bitrate goes with the packets sent
)

// habit is what is known of a class from how calls work.
type habit struct {
	way way
	// kin is the class whose latest column tends to miss in the same rows.
	kin class
	// troubled says that a large miss is a sign of trouble, which will show in other columns too.
	troubled bool
	// shared says that the centre is the track's own, so the same for all who receive it.
	shared bool
	// usual is the first centre to expect.
	usual int64
}

var habits = [classes]habit{
	headFlags:    {way: byStep},
	headSeq:      {kin: headFlags},
	headDur:      {way: byTimer, kin: headFlags, usual: report.DefaultDur},
	headDurPart:  {kin: headFlags},
	headT:        {kin: headDurPart},
	headLooseEnd: {way: byStep},
	headLooseErr: {way: byStep},
	rtt:          {way: byStep},
	uplink:       {way: byStep, kin: videoKbps},
	audioPackets: {way: byPeers, kin: audioPackets, troubled: true, shared: true, usual: 50},
	audioLost:    {way: byPeers, kin: videoLost, troubled: true},
	audioKbps:    {way: byPackets, kin: audioPackets, usual: 32},
	audioJitter:  {way: byStep, kin: videoJitter},
	concealed:    {way: byPeers, kin: concealed, troubled: true},
	silent:       {way: byPeers, kin: concealed, troubled: true},
	videoPackets: {way: byPeers, kin: audioPackets, shared: true, usual: 75},
	videoLost:    {way: byPeers, kin: audioLost, troubled: true},
	videoKbps:    {way: byPackets, kin: videoPackets, usual: 600},
	videoJitter:  {way: byStep, kin: audioJitter},
	frames:       {way: byPeers, kin: videoPackets, troubled: true, shared: true, usual: 30},
	decoded:      {kin: frames, troubled: true},
	freezes:      {way: byPeers, kin: freezes},
	freezeMs:     {way: byPeers, kin: freezes},
	responses:    {kin: responses},
	unheard:      {kin: audioPackets},
}
