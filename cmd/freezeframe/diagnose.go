package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/query/offline"
)

func init() { commands = append(commands, newDiagnoseCommand) }

func newDiagnoseCommand() *cobra.Command {
	var tickets, witnesses string
	cmd := &cobra.Command{
		Use:   "diagnose RECORDING --tickets FILE",
		Short: "Judge tickets on a recording, with no cluster",
		Long: `Diagnose judges tickets on a recording with the cluster's own rules, and prints one
verdict or error a line, as JSON, in the tickets' order.

Both files are JSON Lines, plain or gzipped, and one of them may be - for standard input.
A ticket is {"room", "participant", "from", "to"} or {"text", "tz"}.`,
		Example: "  freezeframe diagnose testdata/captures/recording.jsonl.gz --tickets testdata/captures/tickets.jsonl",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			switch {
			case tickets == "":
				return usagef("--tickets is required")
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
	return cmd
}

// diagnoseGCPercent suits a heap that is nearly all rows, which stay to the end and hold no pointers.
const diagnoseGCPercent = 30

func diagnose(cmd *cobra.Command, recordingPath, ticketsPath string, opt query.Options) error {
	if os.Getenv("GOGC") == "" {
		defer debug.SetGCPercent(debug.SetGCPercent(diagnoseGCPercent))
	}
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
	if err := readInput(cmd, recordingPath, progress, rooms.Load); err != nil {
		return err
	}
	progress.clear()
	var errorLines int
	err = rooms.Diagnose(cmd.Context(), tickets, opt, cmd.OutOrStdout(), func(done, refused int) {
		if errorLines = refused; !onTerminal(cmd.OutOrStdout()) {
			progress.show("judged %d of %d tickets", done, len(tickets))
		}
	})
	if progress.clear(); errorLines > 0 {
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
	if r.done += int64(n); r.size > 0 {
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
	if p.shown = time.Now(); onTerminal(p.out) {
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
