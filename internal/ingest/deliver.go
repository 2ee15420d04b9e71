package ingest

import (
	"context"
	"slices"
	"sync"
	"time"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/sleep"
)

// compressFrom is the size of the entries that are compressed, as each byte is sent, encrypted and written three times.
// A smaller one has few reports, and a leader lets it jump its queue.
const compressFrom = 2 << 10

var spareBuffers = sync.Pool{New: func() any { return new([]byte) }}

// deliver gets an outcome for each part of the entry.
func (q *queue) deliver(ctx context.Context, e *entry) ([]command.Outcome, error) {
	e.outcomes = slices.Grow(e.outcomes[:0], len(e.parts))[:len(e.parts)]
	outcomes := e.outcomes
	if err := q.propose(ctx, e.command, e.urgent, outcomes); err != nil {
		return nil, err
	}
	// A shard keeps one layout a session. Another front may have replaced it, or the entry that held it may have failed.
	var again []int
	resent, latest := command.NewReports(nil), map[command.Address]uint64{}
	end := headerBytes
	for i, p := range e.parts {
		start := end
		end += int(p.size)
		if outcomes[i].Status != command.NeedLayout || p.layout == nil {
			continue
		}
		var decoded command.Part
		if _, err := decoded.Decode(e.command[start:end]); err != nil {
			return nil, err
		}
		// A row can take a few bytes, and its layout 100 KB.
		if latest[p.stream.at] != p.layout.hash {
			decoded.Layout, latest[p.stream.at] = p.layout.encoded, p.layout.hash
		}
		decoded.Begins = len(again) > 0 && p.stream.beginsAfter(e.parts[:again[len(again)-1]+1])
		again, resent = append(again, i), command.AppendPart(resent, &decoded)
	}
	if len(again) == 0 {
		return outcomes, nil
	}
	second := make([]command.Outcome, len(again))
	err := q.propose(ctx, resent, e.urgent, second)
	// The rest of the entry is saved, so it is not given back to the queue.
	for apierr.Is(err, apierr.Overloaded) && sleep.For(ctx, lastPause) {
		err = q.propose(ctx, resent, e.urgent, second)
	}
	if err != nil {
		return nil, err
	}
	for j, outcome := range second {
		outcomes[again[j]] = outcome
	}
	return outcomes, nil
}

func (q *queue) propose(ctx context.Context, entry []byte, urgent bool, outcomes []command.Outcome) error {
	start, propose := time.Now(), q.batcher.proposer.Propose
	if urgent {
		propose = q.batcher.proposer.ProposeNow
	}
	buf := spareBuffers.Get().(*[]byte)
	defer spareBuffers.Put(buf)
	*buf = command.NewDelivery(*buf, q.batcher.options.Gateway)
	if len(entry) >= compressFrom {
		*buf = command.Compress(*buf, entry)
	} else {
		*buf = append(*buf, entry...)
	}
	entry = *buf
	result, err := propose(ctx, q.shard, entry)
	switch {
	case err == nil:
		entrySeconds.Observe(time.Since(start).Seconds())
		sentBytes.Add(float64(len(entry)))
		if err := readOutcomes(result, outcomes); err != nil {
			return err
		}
		q.awaitOwners(ctx, outcomes)
		return nil
	case q.batcher.options.LacksShard != nil && q.batcher.options.LacksShard(ctx, q.shard):
		for i := range outcomes {
			outcomes[i] = command.Outcome{Status: command.LostSession}
		}
		return nil
	case apierr.Is(err, apierr.Unavailable), apierr.Is(err, apierr.Overloaded):
		return err
	}
	return apierr.New(apierr.Unavailable, "shard %d is out of reach: %v", q.shard, err)
}

var errResult = apierr.New(apierr.Internal, "the shard's answer does not fit the reports that it was sent")

func readOutcomes(result []byte, outcomes []command.Outcome) error {
	for i := range outcomes {
		var err error
		outcomes[i], result, err = command.NextOutcome(result)
		if err != nil {
			return errResult
		}
	}
	if len(result) != 0 {
		return errResult
	}
	return nil
}

func explain(outcome command.Outcome) error {
	switch outcome.Status {
	case command.Accepted, command.Told:
		return nil
	case command.UnknownSession:
		return apierr.New(apierr.UnknownRoom, "this session's room was erased or has expired")
	case command.LostSession:
		return apierr.New(apierr.Unauthorized, "the cluster has lost this session's registration in a restore or a vouch: register it again, and use the new token")
	case command.Scattered:
		return apierr.New(apierr.Invalid, "this session has too many gaps in seq: send the missing reports, or register a new session")
	case command.Unkept:
		return apierr.New(apierr.Invalid, "the report with seq %d ends %s; send only the later ones", outcome.Seq, command.BeforeKept(outcome.KeptFrom))
	case command.Unannounced:
		return errUnannounced
	case command.Reused:
		return apierr.New(apierr.SessionReused, "a report has a seq that is saved already, and is later than all of this session's: each stay in a room needs a session id of its own")
	case command.NeedLayout: // the part that brought it again was refused
		return apierr.New(apierr.RateLimited, "other reports of this session were refused just before these: send them again")
	default:
		return apierr.New(apierr.Internal, "the shard could not read reports that this server had checked (status %d)", outcome.Status)
	}
}
