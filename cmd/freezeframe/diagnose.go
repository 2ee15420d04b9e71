package main

import (
	"context"
	"fmt"
	"io"
	"math"
	"os"
	"runtime/debug"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/spf13/cobra"
	"golang.org/x/term"

	"example.com/freezeframe/internal/diagnosis/incident"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/query/offline"
)

func init() { commands = append(commands, newDiagnoseCommand) }

func newDiagnoseCommand() *cobra.Command {
	var tickets, witnesses string
	var incidents bool
	cmd := &cobra.Command{
		Use:   "diagnose RECORDING (--tickets FILE | --incidents)",
		Short: "Judge tickets on a recording, or list its incidents, with no cluster",
		Long: `Diagnose judges tickets on a recording with the cluster's own rules, and prints one
verdict or error a line, as JSON, in the tickets' order. With --incidents it prints the
recording's incidents in their place, one a line, newest first.

Both files are JSON Lines, plain or gzipped, and one of them may be - for standard input.
A ticket is {"room", "participant", "from", "to", "complaint"} or {"text", "tz"}, where "complaint" is optional.`,
		Example: "  freezeframe diagnose testdata/captures/recording.jsonl.gz --tickets testdata/captures/tickets.jsonl",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			switch {
			case incidents && tickets+witnesses != "":
				return usagef("--incidents takes neither --tickets nor --witnesses")
			case incidents:
				return listIncidents(cmd, args[0])
			case tickets == "":
				return usagef("--tickets is required, or else --incidents")
			case tickets == "-" && args[0] == "-":
				return usagef("only one of the recording and the tickets can be standard input")
			case witnesses != "" && witnesses != "all":
				return usagef(`--witnesses can only be "all"`)
			}
			return diagnose(cmd, args[0], tickets, query.Options{AllWitnesses: witnesses == "all"})
		},
	}
	cmd.Flags().StringVar(&tickets, "tickets", "", "the `file` of tickets")
	cmd.Flags().StringVar(&witnesses, "witnesses", "", "list `all` witnesses, not only the first 100")
	// Finds faults that nobody asked about; no gain was measured. Off, as it takes the place of the tickets.
	// Turn it on to survey a recording, or to check a cluster's list. See journal/incidents.md.
	cmd.Flags().BoolVar(&incidents, "incidents", false, "list the incidents, and judge no tickets")
	return cmd
}

// diagnoseGCPercent suits a heap that is nearly all rows, which stay to the end and hold no pointers.
const diagnoseGCPercent = 30

// collectOften sets the collector's headroom unless GOGC does, and returns what undoes it.
func collectOften(percent int) (undo func()) {
	if os.Getenv("GOGC") != "" {
		return func() {}
	}
	before := debug.SetGCPercent(percent)
	return func() { debug.SetGCPercent(before) }
}

// loadInto returns a reader of a whole recording.
func loadInto(rooms *offline.Rooms) func(context.Context, string, io.Reader) error {
	return func(ctx context.Context, name string, r io.Reader) error {
		if err := rooms.Load(ctx, name, r); err != nil {
			return err
		}
		if err := rooms.CheckUnits(); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		return nil
	}
}

func listIncidents(cmd *cobra.Command, recordingPath string) error {
	defer collectOften(diagnoseGCPercent)()
	progress, rooms := &progressLine{out: cmd.ErrOrStderr(), shown: time.Now()}, offline.New(offline.Options{})
	err := readInput(cmd, recordingPath, progress, loadInto(rooms))
	progress.clear()
	if err != nil {
		return err
	}
	found, err := rooms.Incidents(cmd.Context(), &incident.Filter{Span: clock.Always, Limit: math.MaxInt})
	lines := jsontext.NewEncoder(cmd.OutOrStdout())
	for i := range found {
		if err := json.MarshalEncode(lines, &found[i]); err != nil {
			return err
		}
	}
	return err
}

func diagnose(cmd *cobra.Command, recordingPath, ticketsPath string, opt query.Options) error {
	defer collectOften(diagnoseGCPercent)()
	progress := &progressLine{out: cmd.ErrOrStderr(), shown: time.Now()}
	defer progress.clear()

	var tickets []offline.Ticket
	err := readInput(cmd, ticketsPath, progress, func(_ context.Context, name string, r io.Reader) (err error) {
		tickets, err = offline.ReadTickets(name, r)
		return err
	})
	if err != nil {
		return err
	}
	rooms := offline.New(offline.Options{})
	if err := readInput(cmd, recordingPath, progress, loadInto(rooms)); err != nil {
		return err
	}
	progress.clear()
	var errorLines int
	err = rooms.Diagnose(cmd.Context(), tickets, opt, cmd.OutOrStdout(), func(done, refused int) {
		errorLines = refused
		if !onTerminal(cmd.OutOrStdout()) {
			progress.show("judged %d of %d tickets", done, len(tickets))
		}
	})
	progress.clear()
	if errorLines > 0 {
		fmt.Fprintf(cmd.ErrOrStderr(), "%d of %d tickets got an error in place of a verdict\n", errorLines, len(tickets))
	}
	return err
}

func readInput(cmd *cobra.Command, path string, progress *progressLine, read func(context.Context, string, io.Reader) error) error {
	if path == "-" {
		return read(cmd.Context(), "standard input", &progressReader{Reader: cmd.InOrStdin(), line: progress})
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	return read(cmd.Context(), path, &progressReader{Reader: file, line: progress, size: info.Size()})
}

type progressReader struct {
	io.Reader
	line       *progressLine
	done, size int64
}

func (r *progressReader) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	r.done += int64(n)
	if r.size > 0 {
		r.line.show("read %d of %d MiB", r.done>>20, r.size>>20)
	} else {
		r.line.show("read %d MiB", r.done>>20)
	}
	return n, err
}

// progressLine is one line that rewrites itself, on a terminal only.
type progressLine struct {
	out     io.Writer
	shown   time.Time
	visible bool
}

func (p *progressLine) show(format string, args ...any) {
	if time.Since(p.shown) < 250*time.Millisecond {
		return
	}
	p.shown = time.Now()
	if onTerminal(p.out) {
		fmt.Fprintf(p.out, "\r\x1b[K"+format, args...)
		p.visible = true
	}
}

func (p *progressLine) clear() {
	if p.visible {
		fmt.Fprint(p.out, "\r\x1b[K")
		p.visible = false
	}
}

func onTerminal(w io.Writer) bool {
	file, ok := w.(*os.File)
	return ok && term.IsTerminal(int(file.Fd()))
}
