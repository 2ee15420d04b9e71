package cluster_test

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"example.com/freezeframe/internal/desk/desktest"
	"example.com/freezeframe/internal/tools/launch"
)

// helpDesk is a stand-in for a vendor, and the desk that serves it.
type helpDesk struct {
	*desktest.StandIn
	*cluster
	vendor, api, listen, queue string
	process                    *exec.Cmd
}

// openDesk starts the stand-in alone. Its calls pass through around, if that is given.
func (c *cluster) openDesk(vendor string, around func(*http.Request, func())) *helpDesk {
	h := &helpDesk{StandIn: desktest.Zendesk(), cluster: c, vendor: vendor, queue: c.t.TempDir()}
	if vendor == "intercom" {
		h.StandIn = desktest.Intercom()
	}
	h.JobTime = time.Second
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if around == nil {
			h.ServeHTTP(w, r)
			return
		}
		around(r, func() { h.ServeHTTP(w, r) })
	}))
	c.t.Cleanup(server.Close)
	address, release, err := launch.Reserve(netip.MustParseAddrPort("127.0.0.1:0"))
	check(c.t, err)
	c.t.Cleanup(release)
	h.api, h.listen = server.URL, address.String()
	return h
}

func (h *helpDesk) start() {
	h.t.Helper()
	config, err := h.ClientConfig()
	check(h.t, err)
	identity := map[string]string{"zendesk": "--client-id=" + desktest.ClientID, "intercom": "--admin-id=" + desktest.AdminID}[h.vendor]
	process := exec.CommandContext(h.t.Context(), binary(), "desk", h.vendor, identity, "--api", h.api, "--queue", h.queue, "--listen", h.listen,
		"--url", strings.Join(config.URLs, ","), "--console", "https://console.example")
	process.Env = append(os.Environ(), "FREEZEFRAME_KEY="+config.AgentKey, "ZENDESK_CLIENT_SECRET="+desktest.ClientSecret, "ZENDESK_WEBHOOK_SECRET="+desktest.WebhookSecret,
		"INTERCOM_CLIENT_SECRET="+desktest.ClientSecret, "INTERCOM_ACCESS_TOKEN="+desktest.AccessToken)
	process.Stderr = h.t.Output()
	check(h.t, process.Start())
	h.t.Cleanup(func() { _ = process.Wait() })
	h.process = process
	h.awaitMetric("freezeframe_desk_notes_total")
}

func (h *helpDesk) awaitMetric(line string) {
	h.t.Helper()
	eventually(h.t, line, func() error {
		text, err := h.Metrics(h.t.Context(), "http://"+h.listen)
		if err == nil && !bytes.Contains(text, []byte("\n"+line)) {
			return errors.New(string(text))
		}
		return err
	})
}

func (h *helpDesk) deliver(id int) {
	if !h.Deliver(h.t.Context(), http.DefaultClient, "http://"+h.listen+"/webhook", id) {
		h.t.Errorf("the webhook of ticket %d was refused", id)
	}
}

func (h *helpDesk) awaitNotes(id, count int) (notes []desktest.Comment) {
	h.t.Helper()
	eventually(h.t, fmt.Sprint(count, " notes on ticket ", id), func() error {
		notes = h.Ticket(id).Comments
		if len(notes) != count || slices.ContainsFunc(notes, func(c desktest.Comment) bool { return c.Public }) {
			return fmt.Errorf("it has %v", notes)
		}
		return nil
	})
	return notes
}

// frozeAt is the minute of Anna's freeze.
func (r *room) frozeAt(zone *time.Location) string {
	return time.UnixMilli(r.opened).In(zone).Format("15:04")
}

func TestTheDeskIsKilledAsItsNotesAreWritten(t *testing.T) {
	for _, vendor := range []string{"zendesk", "intercom"} {
		t.Run(vendor, func(t *testing.T) {
			c := start(t, launch.Config{Nodes: 1})
			r := c.openRoom("7731", 5)
			r.sendAll(roomSeconds)
			r.final()
			// The first write takes effect, and its answer waits until the desk is dead.
			written, killed := make(chan struct{}), make(chan struct{})
			var first sync.Once
			h := c.openDesk(vendor, func(request *http.Request, serve func()) {
				serve()
				if strings.HasSuffix(request.URL.Path, "/update_many") || strings.HasSuffix(request.URL.Path, "/reply") {
					first.Do(func() {
						close(written)
						select {
						case <-killed:
						case <-t.Context().Done():
						}
					})
				}
			})
			h.start()
			tokyo := desktest.Customer{Name: "Anna", ExternalID: person(anna), Zone: "Tokyo"}
			timed := h.File(desktest.Ticket{Customer: tokyo, Body: "It froze at " + r.frozeAt(time.FixedZone("", 9*3600)) + "."})
			h.deliver(timed)
			h.awaitNotes(timed, 1)
			<-written
			check(t, h.process.Process.Kill())
			_ = h.process.Wait()
			close(killed)
			// These two come while the desk is down.
			billing := h.File(desktest.Ticket{Customer: tokyo, Subject: "Invoice", Body: "I was charged twice at " + r.frozeAt(time.FixedZone("", 9*3600))})
			untimed := h.File(desktest.Ticket{Customer: tokyo, Body: "My video froze the other day."})
			h.start()
			h.deliver(timed)
			if note := h.awaitNotes(untimed, 1)[0].HTML; !strings.Contains(note, "Their recent episodes") || !strings.Contains(note, "room=7731") {
				t.Errorf("the ticket with no time got %s", note)
			}
			// Only that ticket is still open, as its question may yet become a verdict.
			h.awaitMetric("freezeframe_desk_open_tickets 1\n")
			h.awaitNotes(billing, 0)
			if note := h.awaitNotes(timed, 1)[0].HTML; !strings.Contains(note, "Anna Kowalska") || strings.Contains(note, "no verdict") {
				t.Errorf("the ticket with a time got %s", note)
			}
		})
	}
}

func TestTheDeskSaysAllThatItLacks(t *testing.T) {
	t.Parallel()
	_, stderr, code := run(t, []string{"ZENDESK_CLIENT_SECRET=", "ZENDESK_WEBHOOK_SECRET="}, "desk", "zendesk", "--api", "http://zendesk.example", "--listen", ":7500", "--tz", "Mars")
	for _, lack := range []string{"--api", "--client-id", "ZENDESK_CLIENT_SECRET", "ZENDESK_WEBHOOK_SECRET", "--queue", "--console", "--tz", "--behind-proxy"} {
		if code != 2 || !strings.Contains(stderr, lack) {
			t.Errorf("exit %d, and no word of %s in: %s", code, lack, stderr)
		}
	}
}

// BenchmarkDeskStorm files 5,000 tickets in a minute, on a room of 1,000 in a cluster of three. Each call to the vendor takes 200 ms, and a job 5 s.
func BenchmarkDeskStorm(b *testing.B) {
	const tickets, people = 5000, 1000
	for _, vendor := range []string{"zendesk", "intercom"} {
		b.Run(vendor, func(b *testing.B) {
			c := resume(b, launch.Config{Nodes: 3, Binary: binary(), Dir: b.TempDir()})
			r := c.openRoom("7731", people)
			r.sendAll(roomSeconds)
			r.final()
			h := c.openDesk(vendor, func(_ *http.Request, serve func()) {
				time.Sleep(200 * time.Millisecond)
				serve()
			})
			h.JobTime = 5 * time.Second
			h.start()
			filed, answered, noted := make([]time.Time, tickets), make([]time.Duration, tickets), make([]time.Duration, tickets)
			var webhooks sync.WaitGroup
			began := time.Now()
			for i := range tickets {
				time.Sleep(time.Until(began.Add(time.Duration(i) * time.Minute / tickets)))
				filed[i] = time.Now()
				id := h.File(desktest.Ticket{Customer: desktest.Customer{ExternalID: person(1 + i%(people-1)), Zone: "UTC"}, Subject: "Frozen video", Body: "It froze at " + r.frozeAt(time.UTC) + "."})
				webhooks.Go(func() {
					h.deliver(id)
					answered[i] = time.Since(filed[i])
				})
			}
			webhooks.Wait()
			h.awaitMetric("freezeframe_desk_open_tickets 0\n")
			for i := range tickets {
				note := h.awaitNotes(i+1, 1)[0]
				if !strings.Contains(note.HTML, "Read as:") {
					b.Fatalf("ticket %d got %s", i+1, note.HTML)
				}
				noted[i] = note.At.Sub(filed[i])
			}
			check(b, h.process.Process.Signal(syscall.SIGTERM))
			check(b, h.process.Wait())
			slices.Sort(answered)
			slices.Sort(noted)
			b.ReportMetric(answered[tickets*99/100].Seconds()*1000, "webhook-p99-ms")
			b.ReportMetric(noted[tickets/2].Seconds(), "note-median-s")
			b.ReportMetric(noted[tickets-1].Seconds(), "note-longest-s")
			b.ReportMetric(float64(h.Calls("all")), "calls")
			b.ReportMetric(float64(h.Calls("limited")), "refused")
			b.ReportMetric((h.process.ProcessState.UserTime() + h.process.ProcessState.SystemTime()).Seconds(), "desk-cpu-s")
		})
	}
}
