package rig

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"example.com/freezeframe/test/faults/bucket"
	"example.com/freezeframe/test/faults/record"
)

// fault does some harm and holds it. The nemesis then ends all conditions and starts what is down.
type fault struct {
	// weight is how often it comes in one round of a Schedule.
	weight int
	do     func(n *Nemesis) error
}

var faults = map[string]fault{
	"kill":                 {3, (*Nemesis).killOne},
	"kill-edge":            {1, (*Nemesis).killEdge},
	"kill-all":             {1, (*Nemesis).killAll},
	"pause":                {3, (*Nemesis).pause},
	"isolate":              {3, (*Nemesis).isolate},
	"one-way":              {3, (*Nemesis).oneWay},
	"bridge":               {2, (*Nemesis).bridge},
	"clock":                {3, (*Nemesis).shiftClock},
	"power-one":            {2, (*Nemesis).powerOne},
	"power-all":            {3, (*Nemesis).powerAll},
	"wipe":                 {2, (*Nemesis).wipe},
	"roll-back":            {2, (*Nemesis).rollBack},
	"stale-majority":       {2, (*Nemesis).staleMajority},
	"corrupt-log":          {2, (*Nemesis).corruptLog},
	"corrupt-history":      {2, (*Nemesis).corruptHistory},
	"disk-full":            {1, func(n *Nemesis) error { return n.failDisks(diskFull, n.victim) }},
	"disk-full-all":        {1, func(n *Nemesis) error { return n.failDisks(diskFull, n.Nodes...) }},
	"fsync-fails":          {1, func(n *Nemesis) error { return n.failDisks(fsyncFails, n.victim) }},
	"fsync-fails-all":      {1, func(n *Nemesis) error { return n.failDisks(fsyncFails, n.Nodes...) }},
	"outage-down":          {1, (*Nemesis).outageDown},
	"outage-paused":        {1, (*Nemesis).outagePaused},
	"outage-refusing":      {1, (*Nemesis).outageRefusing},
	"outage-cut-off":       {1, (*Nemesis).outageCutOff},
	"rolling-restart":      {1, (*Nemesis).rollingRestart},
	"drain":                {1, (*Nemesis).drain},
	"replace":              {1, (*Nemesis).replace},
	"stay-dead":            {1, (*Nemesis).stayDead},
	"overlap":              {4, (*Nemesis).overlap},
	"mute":                 {2, (*Nemesis).mute},
	"relapse":              {2, (*Nemesis).relapse},
	"troubled-drain":       {1, (*Nemesis).troubledDrain},
	"restart-beside-dead":  {2, (*Nemesis).restartBesideDead},
	"crash-beside-dead":    {1, (*Nemesis).crashBesideDead},
	"growth":               {1, (*Nemesis).growth},
	"archive-slow":         {1, failArchive(bucket.Slow)},
	"archive-hangs":        {1, failArchive(bucket.Hanging)},
	"archive-refuses":      {1, failArchive(bucket.Refusing)},
	"archive-flaky":        {1, failArchive(bucket.Flaky)},
	"archive-garbles":      {1, failArchive(bucket.Garbling)},
	"archive-rots":         {1, failArchive(bucket.Rotting)},
	"archive-decays":       {1, (*Nemesis).decayArchive},
	"archive-and-wipe":     {2, (*Nemesis).wipeWithoutArchive},
	"archive-and-moves":    {1, (*Nemesis).moveWithoutArchive},
	"trial-restore":        {1, (*Nemesis).trialRestore},
	"wrong-flags":          {1, (*Nemesis).wrongFlags},
	"stale-clean-majority": {1, (*Nemesis).staleCleanMajority},
	"stale-clean-disk":     {2, (*Nemesis).staleCleanDisk},
	Upgrade:                {0, (*Nemesis).upgrade},
	"slow-apply":           {2, (*Nemesis).slowApply},
	"starve":               {2, (*Nemesis).starve},
	"cut-edge":             {1, (*Nemesis).cutEdge},
	"cut-edge-long":        {1, (*Nemesis).cutEdgeLong},
	"cut-clients":          {1, (*Nemesis).cutClients},
	"overload":             {1, overload(nil)},
	"overload-and-power":   {1, overload((*Nemesis).blink)},
	"overload-and-loss":    {1, overload((*Nemesis).loseLinksOrDisk)},
	"advice-after-crash":   {1, (*Nemesis).adviceAfterCrash},
	"advice-on-damage":     {2, (*Nemesis).adviceOnDamage},
	"loss-in-move":         {2, (*Nemesis).lossInMove},
	"growth-cut-off":       {1, (*Nemesis).growthCutOff},
	"archive-vanishes":     {1, (*Nemesis).vanishArchive},
	"archive-mistyped":     {1, (*Nemesis).mistypeArchive},
	"vouch-beside-dead":    {1, (*Nemesis).vouchBesideDead},
	"vouch-blackout":       {1, (*Nemesis).vouchBlackout},
	"vouch-two-lost":       {1, (*Nemesis).vouchTwoLost},
	"clocks-back":          {1, (*Nemesis).clocksBack},
	KillHub:                {0, onHub((*Nemesis).killOne)},
	PauseHub:               {0, onHub((*Nemesis).pauseHub)},
	StrandHub:              {0, onHub((*Nemesis).strandHub)},
	CutFromHub:             {0, onHub((*Nemesis).cutFromHub)},
	BreakEdgesLink:         {0, (*Nemesis).breakEdgesLink},
	BreakNodesLink:         {0, (*Nemesis).breakNodesLink},
	LoseZone:               {0, (*Nemesis).loseZone},
	CutZone:                {0, (*Nemesis).cutZone},
	SlowNode:               {0, (*Nemesis).slowNode},
	LoseShard:              {0, (*Nemesis).loseShard},
	EdgeChurn:              {1, (*Nemesis).churnEdges},
	"reconnect":            {1, (*Nemesis).reconnect},
	"slow-disks":           {1, (*Nemesis).slowDisks},
	"owner-fails":          {1, onOwner((*Nemesis).harmVictim)},
	"owner-moves":          {1, onOwner((*Nemesis).drain)},
	Leap:                   {0, (*Nemesis).leap},
	"rotate-keys":          {1, (*Nemesis).rotateKeys},
	"rotate-cluster-key":   {1, (*Nemesis).rotateClusterKey},
	"foreign-node":         {1, (*Nemesis).foreignNode},
	"wipe-alone":           {1, (*Nemesis).wipeAlone},
	"unmounted-all":        {1, (*Nemesis).unmountAll},
	"unmounted-some":       {1, (*Nemesis).unmountSome},
	"swapped-disks":        {1, (*Nemesis).swapDisks},
	"exports":              {1, (*Nemesis).exports},
	"backup":               {2, (*Nemesis).backUp},
}

// Calm stands in a schedule for a time without faults. Most faults pause the
// lateness allowance, so without it no window would close on a silent client.
const Calm = "calm"

// Upgrade is the fault that a rig with an OldBinary needs first, as that has no hooks.
const Upgrade = "upgrade"

// calmEvery is the faults between two calms.
const calmEvery = 10

// Names lists the faults that a Schedule can draw.
func Names() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(faults)), func(name string) bool { return faults[name].weight == 0 })
}

// Schedule draws count faults, in shuffled rounds that each hold all the named ones. A count of 0 is one round.
func Schedule(seed uint64, count int, names []string) (schedule []string, err error) {
	var round []string
	for _, name := range names {
		if faults[name].weight == 0 {
			return nil, fmt.Errorf("there is no fault %q: choose from %v", name, Names())
		}
		round = append(round, slices.Repeat([]string{name}, faults[name].weight)...)
	}
	count = cmp.Or(count, len(round))
	for rng := rand.New(rand.NewPCG(seed, 0)); len(schedule) < count; schedule = append(schedule, round...) {
		rng.Shuffle(len(round), func(i, j int) { round[i], round[j] = round[j], round[i] })
	}
	drawn := schedule[:count]
	schedule = nil
	for some := range slices.Chunk(drawn, calmEvery) {
		schedule = slices.Concat(schedule, []string{Calm}, some)
	}
	return schedule, nil
}

// Nemesis inflicts faults on a rig, one at a time.
type Nemesis struct {
	*Rig
	Seed     uint64
	Lateness time.Duration
	Record   *record.Writer
	// CutOffClients parts all clients from the cluster while it is set.
	CutOffClients *atomic.Bool
	// StrandClients parts only some from their edge.
	StrandClients *atomic.Bool
	// OpenSurge registers a flood of reports and a large live room, and returns what plays them for so long.
	OpenSurge func(ctx context.Context, rng *rand.Rand, floodFor, crowdFor time.Duration) (play func())
	// ExportKeynote has many agents export one at once, and returns why any export was neither whole nor refused.
	ExportKeynote func(ctx context.Context) error
	// Reconnect opens a live room of many streams, and breaks them all at once each time that between returns true. It returns once they have delivered all.
	Reconnect func(ctx context.Context, rng *rand.Rand, between func() bool)
	// NextRelay returns the relay whose verdicts are the next to turn final.
	NextRelay func() string
	// Settle plays some past fleets, and waits for their finals. It returns what asks for those again at a process, while the cluster has lost a shard.
	Settle func(ctx context.Context, rng *rand.Rand) (askAgain func(node string, lost record.LostShard))
	// TrustWebhook gives the webhook's receiver one more secret.
	TrustWebhook func(secret string) error
	// Bucket is the cluster's archive, if it has one.
	Bucket *bucket.Server
	// Backups are those that faults have taken.
	Backups []*record.Event

	count uint64
	// rotten is the node whose history may hold damage that nothing has read yet. Damage to a second would break the terms.
	rotten *Process
	// lapsedBy is when the shards must have stopped waiting for the last gateway that went for good.
	lapsedBy time.Time

	// These are for the fault in hand.
	ctx    context.Context
	rng    *rand.Rand
	victim *Process
	event  *record.Event
}

// Inflict runs a fault, and waits until the cluster is whole again. It returns the victim's name, and records and returns a failure to recover.
func (n *Nemesis) Inflict(ctx context.Context, name string) (victim string, err error) {
	n.count++
	n.ctx, n.rng = ctx, rand.New(rand.NewPCG(n.Seed, n.count))
	if name == Calm {
		n.calm()
		return "", nil
	}
	n.victim = n.Nodes[n.rng.IntN(len(n.Nodes))]
	n.event = &record.Event{Kind: record.Fault, Start: record.Now(), Fault: record.Trouble{Name: name}}
	pids := map[*Process]int{}
	for _, p := range n.all() {
		pids[p] = p.PID()
	}
	began, lapsedBy := time.Now(), n.lapsedBy
	err = faults[name].do(n)
	n.CutOffClients.Store(false)
	if name != Leap {
		n.set(healthy, n.all()...)
	}
	signal(syscall.SIGCONT, n.all()...)
	if err == nil {
		err = n.waitWhole(ctx)
	}
	for _, p := range n.all() {
		if pid, was := pids[p]; was && pid != p.PID() {
			n.event.Fault.Restarted = append(n.event.Fault.Restarted, p.URL)
		}
	}
	// Nothing lapses while a shard is down or overloaded, as it may be in any fault that is not of one process alone.
	if n.lapsedBy.Equal(lapsedBy) && began.Before(lapsedBy) && n.event.Fault.Alone == "" {
		n.lapsedBy = lapsedBy.Add(time.Since(began))
	}
	n.event.End = record.Now()
	n.Record.Add(n.event)
	if err != nil {
		n.Record.Add(&record.Event{Kind: record.Stuck, End: record.Now(), Error: err.Error()})
	}
	n.hold(500*time.Millisecond, 1500*time.Millisecond)
	return n.victim.Name, err
}

// calm counts elections in its last three quarters, by when the fault before it is over. The allowance must then run again.
func (n *Nemesis) calm() {
	n.hold(n.Lateness/2, n.Lateness/2)
	stop := n.WatchElections(n.Record)
	n.hold(3*n.Lateness/2, 3*n.Lateness/2)
	stop()
	n.Record.Look(record.Recovers, "the allowance, with every edge up", within(n.ctx, patience/4, n.allowanceRuns))
}

// hold lets a random time pass.
func (n *Nemesis) hold(least, most time.Duration) {
	select {
	case <-n.ctx.Done():
	case <-time.After(least + time.Duration(n.rng.Int64N(int64(most-least)+1))):
	}
}

// holdAlone holds a fault of the victim only, through which the others must go on serving.
func (n *Nemesis) holdAlone() error {
	n.hold(time.Second, 4*time.Second)
	n.event.Fault.Alone, n.event.Fault.Until = n.victim.URL, record.Now()
	return nil
}

// holdOutage outlasts the lateness allowance.
func (n *Nemesis) holdOutage() error {
	n.hold(n.Lateness+4*time.Second, n.Lateness+6*time.Second)
	return nil
}

func (n *Nemesis) coin() bool { return n.rng.IntN(2) == 0 }
