package demo

import (
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"example.com/freezeframe/internal/diagnosis/verdict"
)

func printVerdict(out io.Writer, t *Ticket, zone *time.Location, v *verdict.Verdict) {
	mark := "WRONG"
	switch {
	case t.Truth.Accepts(string(v.Side), v.Culprit):
		mark = "right"
	case v.Side == verdict.Inconclusive:
		mark = "no blame yet"
	}
	fmt.Fprintf(out, "\n> %s\n  verdict     %s\n  true cause  %s\n  check       %s: said %s, truly %s (%s)\n",
		t.Text(zone), v.Sentence, t.Story, mark, blame(string(v.Side), v.Culprit), blame(t.Truth.Side, t.Truth.Culprit), v.Status)
}

func blame(side, culprit string) string { return strings.TrimSpace(side + " " + culprit) }

func (d *Demo) printInvitation(ctx context.Context, config Config) error {
	link, err := d.api.SignInLink(ctx)
	if err != nil {
		return err
	}
	first, twoAnnas := d.Tickets[0], d.Tickets[2]
	twoAnnas.Who = "Anna"
	fmt.Fprintf(config.Out, `
The rooms stay live, and each fault comes back every %d minutes. Ask more from another terminal:
  %[2]s ask %[3]q
  %[2]s ask %[4]q   (there are two Annas)
Open the console, signed in:
  %[5]s
Keys, logs and data are in %[6]s. Ctrl-C stops everything.
`, faultGap/minute, config.Command, first.Text(d.zone), twoAnnas.Text(d.zone), link, d.Cluster.Dir)
	return nil
}
