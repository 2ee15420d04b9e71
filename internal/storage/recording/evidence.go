package recording

import (
	"encoding/hex"
	"errors"
	"fmt"

	"github.com/go-json-experiment/json"

	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/report"
)

// Evidence is another room's votes on a relay. It counts all of that room's reports in its seconds, or all the late ones.
type Evidence struct {
	Relay string
	relayvote.Tally
}

type evidenceLine struct {
	Type    string             `json:"type"`
	Relay   string             `json:"relay"`
	Witness string             `json:"witness"`
	From    int64              `json:"from"`
	Counts  []relayvote.Counts `json:"counts"`
	Late    bool               `json:"late,omitzero"`
	Erased  bool               `json:"erased,omitzero"`
}

// Evidence writes another room's votes.
func (w *Writer) Evidence(e *Evidence) error {
	return json.MarshalEncode(w.encoder, &evidenceLine{
		Type: typeEvidence, Relay: e.Relay, Witness: e.Room.String(), From: e.First * 1000, Counts: e.Counts, Late: e.Late, Erased: e.Erased,
	})
}

func parseEvidence(text []byte) (*Evidence, error) {
	var line evidenceLine
	if err := report.Unmarshal(text, &line); err != nil {
		return nil, err
	}
	id, err := hex.DecodeString(line.Witness)
	if digits := 2 * len(relayvote.RoomID{}); err != nil || len(line.Witness) != digits {
		return nil, fmt.Errorf("witness must be %d hexadecimal digits", digits)
	}
	if line.From < 0 || line.From > farthestPlace || line.From%1000 != 0 {
		return nil, errors.New("from must be a whole second, in Unix milliseconds")
	}
	return &Evidence{line.Relay, relayvote.Tally{
		Room: relayvote.RoomID(id), First: line.From / 1000, Counts: line.Counts, Late: line.Late, Erased: line.Erased,
	}}, nil
}
