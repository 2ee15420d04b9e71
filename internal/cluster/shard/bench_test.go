package shard_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"runtime"
	"syscall"
	"testing"
	"time"

	"example.com/freezeframe/internal/cluster/shard"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lib/cborenc"
	"example.com/freezeframe/internal/tools/sim/mix"
	"example.com/freezeframe/internal/tools/sim/world"
	"example.com/freezeframe/report"
)

// A node's share of the peak is 375,000 sessions. Far fewer would fit the processor's cache, and flatter the result.
const (
	benchSeats   = 200_000
	benchShards  = 6 // so that none has enough log to seal early, unmeasured
	benchKeynote = 8000
	benchSeconds = 30
	entryParts   = 100
	laneSize     = 2048
)

// BenchmarkApplyAndSeal gives the CPU that one replica spends on a report of the standard mix, from the log to history.
func BenchmarkApplyAndSeal(b *testing.B) {
	for _, perPart := range []int{1, 5} {
		b.Run(fmt.Sprint(perPart, "_a_message"), func(b *testing.B) {
			for b.Loop() {
				applyAndSeal(b, perPart)
			}
		})
	}
}

func cpu() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

type benchClient struct {
	stream *world.Stream
	at     command.Address
	layout string
	hash   uint64
}

// benchShard is a replica, its sessions, and the end of its log.
type benchShard struct {
	*shard.Shard
	follower   *shard.Shard // fetches its blocks
	index      uint64
	unfollowed [][]byte // the end of the log, which the follower has yet to apply
	clients    []*benchClient
}

func (s *benchShard) apply(entry []byte) []byte {
	s.index, s.unfollowed = s.index+1, append(s.unfollowed, entry)
	return must(s.Apply(s.index, entry))
}

// second applies a second's reports and ticks, and returns how many reports there were and the CPU that took.
func (s *benchShard) second(second, perPart int) (reports int, spent time.Duration) {
	entries := [][]byte{}
	for i, c := range s.clients {
		if (i+second)%perPart == 0 {
			if len(entries) == 0 || i%(entryParts*perPart) < perPart {
				entries = append(entries, command.NewReports(nil))
			}
			reports += c.send(&entries[len(entries)-1], perPart)
		}
	}
	began := cpu()
	for i, entry := range entries {
		if s.apply(entry); i%(len(entries)/4+1) == 0 {
			s.apply(tick(start + int64(second*1000+i*1000/len(entries))))
		}
	}
	return reports, cpu() - began
}

func (s *benchShard) seal() {
	s.WantSeal()
	s.apply(tick(0))
	s.WaitForSeal()
}

// follow has the follower catch up, and returns the CPU of its seal at the last entry.
func (s *benchShard) follow() time.Duration {
	last := len(s.unfollowed) - 1
	for i, entry := range s.unfollowed[:last] {
		must(s.follower.Apply(s.index-uint64(last-i), entry))
	}
	runtime.GC()
	began := cpu()
	s.follower.WantSeal()
	must(s.follower.Apply(s.index, s.unfollowed[last]))
	s.follower.WaitForSeal()
	s.unfollowed = nil
	return cpu() - began
}

func applyAndSeal(b *testing.B, perPart int) {
	shards := make([]*benchShard, benchShards)
	for i := range shards {
		shards[i] = &benchShard{Shard: must(shard.Open(uint32(i), b.TempDir(), shard.Options{SealEvery: 1000 * time.Hour}))}
		defer shards[i].Close()
		shards[i].follower = must(shard.Open(uint32(i), b.TempDir(), shard.Options{SealEvery: 1000 * time.Hour, Shipper: &way{carry: shards[i].Ship}}))
		defer shards[i].follower.Close()
	}
	enrol(shards)
	// The first period fills tables that later ones find ready.
	for period := range 2 {
		var applying time.Duration
		reports := 0
		for second := period * benchSeconds; second < (period+1)*benchSeconds; second++ {
			for _, s := range shards {
				n, spent := s.second(second, perPart)
				reports, applying = reports+n, applying+spent
			}
		}
		runtime.GC() // of what making the reports left
		began := cpu()
		for _, s := range shards {
			s.seal()
		}
		sealing, fetching := cpu()-began, time.Duration(0)
		for _, s := range shards {
			fetching += s.follow()
		}
		b.ReportMetric(float64(fetching)/float64(reports), "follower-seal-ns/report")
		b.ReportMetric(float64(applying)/float64(reports), "apply-ns/report")
		b.ReportMetric(float64(sealing)/float64(reports), "seal-ns/report")
		b.ReportMetric(float64(applying+sealing)/float64(reports), "all-ns/report")
	}
}

// enrol registers the mix, and gives each shard its sessions in no order.
func enrol(shards []*benchShard) {
	m := must(mix.New(mix.Config{Seed: 1, Start: start, Seats: benchSeats, Keynote: benchKeynote}))
	for i := range m.Rooms() {
		room := m.Room(i)
		for first := 0; first < room.Size; first += laneSize {
			var sessions []report.Session
			s := shards[(i+first/laneSize)%len(shards)]
			lane := len(s.clients)
			for seat := first; seat < min(room.Size, first+laneSize); seat++ {
				s.clients = append(s.clients, &benchClient{stream: m.Stream(room.First+seat, 0)})
				sessions = append(sessions, s.clients[len(s.clients)-1].stream.Person.Session)
			}
			entry := command.Encode(command.KindRegister, &command.Register{
				Lane: command.LaneName{Room: room.ID, Number: first / laneSize}, Sessions: sessions, Now: start,
			})
			var result command.Result
			_ = cborenc.Unmarshal(s.apply(entry), &result)
			for j, place := range result.Places {
				s.clients[lane+j].at = place.Address
			}
		}
	}
	for _, s := range shards {
		rand.New(rand.NewPCG(1, 1)).Shuffle(len(s.clients), reflect.Swapper(s.clients))
	}
}

var (
	scratchReport report.Report
	scratchRow    report.Row
)

// send appends the client's next reports to an entry, as an edge would.
func (c *benchClient) send(entry *[]byte, count int) (sent int) {
	part := command.Part{Address: c.at, LayoutHash: c.hash}
	var buffer [1024]byte
	for ; sent < count; sent++ {
		if _, more := c.stream.Next(&scratchReport); !more {
			break
		}
		if layout := report.AppendLayout(buffer[:0], &scratchReport); string(layout) != c.layout {
			if len(part.Rows) > 0 {
				*entry = command.AppendPart(*entry, &part)
			}
			c.layout = string(layout)
			c.hash = must(report.ParseLayout(layout)).Hash
			part = command.Part{Address: c.at, LayoutHash: c.hash, Layout: []byte(c.layout)}
		}
		scratchRow.Set(&scratchReport)
		part.Rows = command.AppendRow(part.Rows, scratchRow.Append(buffer[:0]))
	}
	*entry = command.AppendPart(*entry, &part)
	return sent
}
