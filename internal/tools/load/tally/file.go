package tally

import (
	"fmt"
	"os"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"example.com/freezeframe/internal/tools/load/plan"
)

// file is a result as it is written: figures for people and scripts, and the counts for merging.
type file struct {
	Figures      Figures      `json:"figures"`
	BySlice      []Figures    `json:"by_slice"`
	Timelines    Spread       `json:"timelines"`
	Finality     Spread       `json:"finality"`
	RightVerdict Spread       `json:"right_verdict"`
	Storm        StormFigures `json:"storm,omitzero"`
	Result       *Result      `json:"result"`
}

// WriteFile writes the result as JSON.
func (r *Result) WriteFile(path string) error {
	f := file{Figures: r.Figures(), Timelines: r.Timelines.Spread(), Finality: r.Finality.Spread(), RightVerdict: r.RightVerdict.Spread(), Storm: r.Storm.Figures(), Result: r}
	for one := range slices.Chunk(r.Slices, 1) {
		f.BySlice = append(f.BySlice, r.figures(one))
	}
	text, err := json.Marshal(f, jsontext.WithIndent("  "), json.Deterministic(true), plan.JSON)
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(text, '\n'), 0o644)
}

// ReadBaseline reads the result of a run that had the same storm as a load, but no tickets.
func ReadBaseline(path string, of *plan.Load) (*Result, error) {
	baseline, err := ReadFiles([]string{path})
	if err != nil {
		return nil, err
	}
	wanted := *of
	wanted.TicketsPerMinute, wanted.Start, wanted.CheckReports = 0, baseline.Load.Start, baseline.Load.CheckReports
	if !of.Storm || baseline.Load != wanted {
		return nil, fmt.Errorf("%s is no baseline for this run: that takes a storm with the same flags, but --tickets 0", path)
	}
	return baseline, nil
}

// ReadFiles merges the results in some files, which must be of different parts of one run.
func ReadFiles(paths []string) (sum *Result, err error) {
	for _, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		var f file
		if err := json.Unmarshal(text, &f, plan.JSON); err != nil || f.Result == nil || f.Result.Load.Validate() != nil {
			return nil, fmt.Errorf("%s is not the result of a benchmark", path)
		}
		if sum == nil {
			sum = New(f.Result.Load)
		}
		if err := sum.Merge(f.Result); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	return sum, nil
}
