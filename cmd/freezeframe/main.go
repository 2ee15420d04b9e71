// Command freezeframe tells a support agent whose side a live video freeze was on.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// commands holds a constructor for each subcommand. Each file adds its own.
var commands []func() *cobra.Command

// Exit codes, as the go tool has them.
const (
	exitFailure = 1
	exitUsage   = 2
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// A second Ctrl-C ends the process at once. SIGTERM stays caught, because a
	// node under `up` gets both signals from one Ctrl-C.
	context.AfterFunc(ctx, func() { signal.Reset(os.Interrupt) })
	code := run(ctx, newRootCommand())
	stop()
	os.Exit(code)
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "freezeframe",
		Short: "Tell whose side a live video freeze was on",
		Long: `Freezeframe tells whose side a live video freeze was on: the sender's, a relay's, or one viewer's.

Every flag can also be set in the environment: --lane-size is FREEZEFRAME_LANE_SIZE. The command line comes first.
The exit code is 0 for success, 1 for a failure or a refusal, and 2 for a wrong command line.`,
		Version:           version(),
		SilenceErrors:     true,
		SilenceUsage:      true,
		PersistentPreRunE: func(cmd *cobra.Command, _ []string) error { return flagsFromEnv(cmd.Flags()) },
	}
	for _, newCommand := range commands {
		root.AddCommand(newCommand())
	}
	return root
}

// run executes the command line and returns the exit code.
func run(ctx context.Context, root *cobra.Command) int {
	started := false
	onStart(root, func() { started = true })
	cmd, err := root.ExecuteContextC(ctx)
	if err == nil {
		return 0
	}
	fmt.Fprintf(root.ErrOrStderr(), "%s: %v\n", cmd.CommandPath(), err)
	if _, misuse := errors.AsType[usageError](err); started && !misuse {
		return exitFailure
	}
	fmt.Fprintf(root.ErrOrStderr(), "Run '%s --help' for usage.\n", cmd.CommandPath())
	return exitUsage
}

// onStart calls note when cobra has accepted the command line, which is how its errors are told from ours.
func onStart(cmd *cobra.Command, note func()) {
	if body := cmd.RunE; body != nil {
		cmd.RunE = func(cmd *cobra.Command, args []string) error {
			note()
			return body(cmd, args)
		}
	}
	for _, sub := range cmd.Commands() {
		onStart(sub, note)
	}
}

// usageError is a command line that parses, but makes no sense.
type usageError struct{ error }

func usagef(format string, args ...any) error { return usageError{fmt.Errorf(format, args...)} }
