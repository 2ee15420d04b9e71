package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"
	"unicode"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/spf13/cobra"

	"example.com/freezeframe/internal/apiclient"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lib/apierr"
)

func init() { commands = append(commands, newAskCommand) }

func newAskCommand() *cobra.Command {
	var opt apiclient.Options
	cmd := &cobra.Command{
		Use:   "ask TICKET | SHEET.csv",
		Short: "Ask a running cluster whose side a freeze was on",
		Long: "Ask a running cluster whose side a freeze was on. The ticket names a person, a time and perhaps a room.\n" +
			"A CSV export of a ticket desk is written back with a verdict on each row.",
		Example: `  freezeframe ask "Anna, room 7731, around 20:14"
  freezeframe ask "Anna, room 7731, just now" --wait 5m
  freezeframe ask tickets.csv --tz Europe/Berlin`,
	}
	cluster, f := addTargetFlags(cmd), cmd.Flags()
	zone := f.String("tz", "", "the ticket's time `zone`, such as Europe/Berlin (default: this machine's)")
	// Gives every field. Off, as people read the sentence; turn it on in scripts. No gain was measured, and the journal has no entry.
	asJSON := f.Bool("json", false, "print the API's whole answer")
	witnesses := f.String("witnesses", "", "`all` lists every witness in the JSON, not just the first 100")
	f.StringVar(&opt.Participant, "participant", "", "the `id` of the person meant, if the name fits several")
	wait := f.Duration("wait", 0, "wait so long at most for a provisional verdict to turn final")
	sheet := addSheetFlags(f)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if sheet.path == "" && isSheet(args) {
			sheet.path, args = args[0], nil
		}
		if (sheet.path == "") == (len(args) == 0) {
			return usagef("give a ticket's text, or one CSV file")
		}
		if len(args) == 1 {
			if err := checkNoFile(args[0]); err != nil {
				return err
			}
		}
		opt.AllWitnesses = *witnesses == "all"
		if !opt.AllWitnesses && *witnesses != "" {
			return usagef("--witnesses must be all, or absent")
		}
		if *wait < 0 || *wait > 0 && sheet.path != "" {
			return usagef("--wait takes a time such as 3m, and is for one ticket; ask an answered sheet again to refresh it")
		}
		client, err := cluster.client()
		if err != nil {
			return err
		}
		if sheet.path != "" {
			return sheet.ask(cmd, client, cmp.Or(*zone, localZone()))
		}
		ticket := apiclient.Ticket{Text: strings.Join(args, " "), Zone: cmp.Or(*zone, localZone())}
		text, err := ask(cmd.Context(), client, ticket, opt, *wait)
		return printAnswer(text, err, *asJSON, cmd.OutOrStdout())
	}
	return cmd
}

// ask returns the API's answer. It follows a provisional verdict for as long as wait.
func ask(ctx context.Context, client *apiclient.Client, ticket apiclient.Ticket, opt apiclient.Options, wait time.Duration) (text []byte, err error) {
	if wait > 0 {
		// "5 minutes ago" must mean the same in each call, whatever this machine's clock says.
		if ticket.At, err = client.Time(ctx); err != nil {
			return nil, err
		}
	}
	err = apiclient.Follow(ctx, wait, func(held time.Duration) (_ verdict.Status, err error) {
		opt.Wait = held
		if text, err = client.AskTicketJSON(ctx, ticket, opt); err != nil {
			return "", err
		}
		var v verdict.Verdict
		err = json.Unmarshal(text, &v)
		return v.Status, err
	})
	return text, err
}

func printAnswer(text []byte, err error, asJSON bool, out io.Writer) error {
	if refused, ok := errors.AsType[*apierr.Error](err); ok {
		if asJSON {
			_ = json.MarshalEncode(jsontext.NewEncoder(out), map[string]any{"error": refused})
		}
		return explain(refused)
	}
	if err != nil {
		return err
	}
	if asJSON {
		_, err := fmt.Fprintf(out, "%s\n", bytes.TrimSpace(text))
		return err
	}
	var v verdict.Verdict
	if err := json.Unmarshal(text, &v); err != nil {
		return err
	}
	fmt.Fprintf(out, "%s\n\n", printable(v.Sentence))
	if v.Reading != nil {
		fmt.Fprintf(out, "Read as:  %s\n", printable(v.Reading.Text))
		printOtherTimes(out, v.Reading.OtherTimes)
	}
	for _, o := range v.ObservationsBeside() {
		fmt.Fprintf(out, "Also:     %s\n", printable(o.Sentence))
	}
	_, err = fmt.Fprintf(out, "Status:   %s (reports: %d of %d, witnesses: %d)\nAdvice:   %s\n",
		v.Status, v.Coverage.Reports, v.Coverage.Expected, v.WitnessCount, printable(v.Advice))
	return err
}

func printOtherTimes(out io.Writer, others *verdict.OtherTimes) {
	if others == nil {
		return
	}
	for _, e := range others.Episodes {
		fmt.Fprintf(out, "Also:     an episode on %s\n", printable(e.Text))
	}
	if others.Incomplete {
		fmt.Fprintln(out, "Also:     they may have had episodes at other times that are not listed")
	}
}

// explain adds to a refusal the flag that would settle it.
func explain(refused *apierr.Error) error {
	lines := []string{printable(refused.Message)}
	for _, person := range append(refused.Candidates, refused.Suggestions...) {
		lines = append(lines, printable(fmt.Sprintf("  --participant %q  %s", person.Participant, strings.TrimPrefix(person.Name+lastSeen(person), ", "))))
	}
	if len(refused.Choices) > 0 {
		lines = append(lines, "Each of these lines is a ticket to ask:")
	}
	for _, choice := range refused.Choices {
		lines = append(lines, "  "+printable(choice.Line()))
	}
	return errors.New(strings.Join(lines, "\n"))
}

// lastSeen returns the words that tell a person from their namesakes, if the refusal has any.
func lastSeen(person apierr.Candidate) string {
	if person.LastSeen == 0 {
		return ""
	}
	words := ", last seen " + time.UnixMilli(person.LastSeen).Format("Mon 2 Jan 15:04 MST")
	if person.Room != "" {
		words += " in room " + person.Room
	}
	return words
}

// printable keeps a participant's name from steering the terminal.
func printable(text string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsControl(r) || unicode.Is(unicode.Bidi_Control, r) {
			return unicode.ReplacementChar
		}
		return r
	}, text)
}

// localZone returns the IANA name of this machine's zone, which Go knows only as "Local".
func localZone() string {
	name, set := os.LookupEnv("TZ")
	name = strings.TrimPrefix(name, ":")
	if !set || filepath.IsAbs(name) {
		path, _ := filepath.EvalSymlinks(cmp.Or(name, "/etc/localtime"))
		_, name, _ = strings.Cut(path, "zoneinfo/")
	}
	if _, err := time.LoadLocation(name); err == nil && name != "" {
		return name
	}
	if _, offset := time.Now().Zone(); offset != 0 && offset%3600 == 0 {
		return fmt.Sprintf("Etc/GMT%+d", -offset/3600) // these names have the sign reversed
	}
	return "UTC"
}
