package command

import "example.com/freezeframe/internal/lane/watermark"

// KindAwait is the kind of Await.
const KindAwait Kind = 10

// AwaitVersion is the cluster version from which watermarks wait for registrations that a gateway holds up.
const AwaitVersion = 4

// Await tells a shard of such registrations. Its leader repeats it with each tick while there are any.
type Await struct {
	Joining watermark.Joining
}
