package rules

// Every threshold of the rules. Those for one report taken alone are in package symptom.
// Changing any of them needs a new Version.

// What makes an episode.
const (
	// unseenOutageMs is the longest outage that may leave no report empty.
	unseenOutageMs = 2000
)

// How an episode is put to the witnesses.
const (
	mostSharedProbes = 64
	// listedWitnesses is the API's, and listedEpisodes keeps a verdict small.
	listedWitnesses = 100
	listedEpisodes  = 20
)

// How witnesses are counted.
const (
	// privatePercent of a crowd may be in trouble of their own at any time. A keynote has 2 to 3%.
	privatePercent = 5
	// confirmedPercent of the audience is enough when the sender's own reports show the loss: some take a lower layer.
	confirmedPercent = 35
	// wholePercent of a relay's viewers being hit is all of them, give or take a lucky one or a client that lies.
	wholePercent = 80
	// crowd is more viewers than a shared link usually has. Of so many, crowdPercent is enough to blame the relay.
	crowd        = 7
	crowdPercent = 66
	// From doubtPercent of a relay's viewers, a relay that spared the rest by luck is as likely as so large an office.
	doubtPercent = 60
	// multitude hit together is too many for one office, and yet need not be the relay.
	multitude = 100
	// Two senders' trouble is one fault if it starts within sameStartMs and ends within sameEndMs.
	sameStartMs = 1200
	sameEndMs   = 2500
)

// What a session's own account shows.
const (
	// Two round trips that rose within sameDelayPercent of each other waited in one queue.
	sameDelayPercent = 10
)
