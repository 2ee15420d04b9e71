package main

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/spf13/pflag"
)

// The annotations of a flag.
const (
	// rivalsNote lists the flags that say the same thing in another way.
	rivalsNote = "rivals"
	// fromEnvNote marks one that the environment has set.
	fromEnvNote = "from-environment"
)

// setRivals notes two ways to say one thing, such as which cluster is meant. Once the command line has taken one way,
// the environment counts for nothing in the other.
func setRivals(flags *pflag.FlagSet, oneWay, otherWay []string) {
	note := func(names, rivals []string) {
		for _, name := range names {
			_ = flags.SetAnnotation(name, rivalsNote, slices.Concat(flags.Lookup(name).Annotations[rivalsNote], rivals)) // the flag exists
		}
	}
	note(oneWay, otherWay)
	note(otherWay, oneWay)
}

// typed reports whether the command line has a flag.
func typed(flags *pflag.FlagSet, name string) bool {
	return flags.Changed(name) && flags.Lookup(name).Annotations[fromEnvNote] == nil
}

func flagsFromEnv(flags *pflag.FlagSet) error {
	var failed error
	flags.VisitAll(func(f *pflag.Flag) {
		name := "FREEZEFRAME_" + strings.ToUpper(strings.ReplaceAll(f.Name, "-", "_"))
		value := os.Getenv(name)
		overruled := f.Changed || slices.ContainsFunc(f.Annotations[rivalsNote], func(rival string) bool { return typed(flags, rival) })
		if value == "" || overruled || f.Name == "help" || f.Name == "version" {
			return
		}
		if err := errors.Join(flags.Set(f.Name, value), flags.SetAnnotation(f.Name, fromEnvNote, []string{name})); err != nil {
			failed = errors.Join(failed, fmt.Errorf("%s: %w", name, err))
		}
	})
	return failed
}
