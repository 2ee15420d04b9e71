package shard

import (
	"fmt"

	"example.com/freezeframe/internal/diagnosis/cohort"
	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/lane/votes"
	"example.com/freezeframe/internal/lib/ttlcache"
	"example.com/freezeframe/report"
)

// CohortsAnswer is what one shard's marks say to a round of a search for cohorts' faults.
type CohortsAnswer struct {
	Answer *cohort.Answer
	// Watermark is that of all relays, from before the marks were read.
	Watermark int64
	// Shards is how many run, as far as this one knows.
	Shards int
}

// Cohorts answers a round.
func (s *Shard) Cohorts(q *cohort.Question) (*CohortsAnswer, error) {
	a := &CohortsAnswer{Watermark: s.votes.Read(relayvote.Want{Relay: relayvote.AllRelays}).Watermark}
	var started int64
	if q.About != "" {
		started = s.votes.StartOf(q.About)
	}
	err := s.read(func() error {
		sources, err := s.listSheets(q.Needs())
		if err == nil {
			a.Answer, err = q.AnswerFrom(sources, markedLanes{s}, started)
		}
		return err
	})
	a.Shards = s.Settings().Shards
	return a, err
}

// listSheets returns those that have marks of some seconds. A sealed one never changes, so its digests are kept.
func (s *Shard) listSheets(seconds relayvote.Seconds) ([]cohort.Source, error) {
	sheets, sealed := s.votes.Sheets()
	sources := cohort.SourcesOf(sheets, seconds)
	blocks, err := listVoteBlocks(s.store.AllBlocks, votes.SheetLanes(seconds), seconds, sealed)
	for i, key := range blockKeysOf(blocks) {
		read := func() (sheet cohort.Sheet, _ error) {
			err := s.readVoteBlocksOf(blocks[i:i+1], func(block []byte) (err error) {
				sheet, err = cohort.ParseSheet(block)
				return err
			})
			return sheet, err
		}
		sources = append(sources, cohort.Source{Read: read, Kept: sheetDigests{s.votes.digests, digestKey{block: key, asOf: s.votes.lanesChanged.Load()}}})
	}
	return sources, err
}

// digestBytes is some five minutes of a shard's digests at the peak.
const digestBytes = 16 << 20

type digestKey struct {
	block blockKey
	asOf  uint64 // a value of lanesChanged
	kind  cohort.DigestKind
}

// sheetDigests is one sealed sheet's cohort.Digests.
type sheetDigests struct {
	all *ttlcache.Cache[digestKey, *cohort.Digest]
	key digestKey
}

func (d sheetDigests) Get(kind cohort.DigestKind) (*cohort.Digest, bool) {
	d.key.kind = kind
	return d.all.Get(d.key)
}

func (d sheetDigests) Put(kind cohort.DigestKind, digest *cohort.Digest) {
	d.key.kind = kind
	d.all.Put(d.key, digest, digest.Bytes())
}

// markedLanes is a shard's cohort.Lanes.
type markedLanes struct{ shard *Shard }

func (m markedLanes) Owner(lane uint64) (cohort.Owner, error) {
	owner, err := m.shard.ownerOf(lane)
	if !owner.found {
		owner.room = fmt.Sprintf("\xff%d/%d", m.shard.id, lane) // no room's id, as it is not UTF-8
	}
	return cohort.Owner{Room: owner.room, Part: owner.partOfRoom, ErasedUntil: owner.erasedUntil / 1000}, err
}

func (m markedLanes) Tags(lane uint64, slot uint32) (tags report.Tags, err error) {
	err = m.shard.readLane(lane, func(h *held) {
		if roster := h.lane.Roster(); int(slot) < roster.Len() {
			tags = roster.Tags(slot)
		}
	})
	return tags, err
}
