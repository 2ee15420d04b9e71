package ingest_test

import (
	"context"
	"math/rand/v2"
	"testing"
	"time"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/ingest"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/report"
)

// spaced returns reports that lie so many ms apart.
func spaced(first, n int, apart int64) []report.Report {
	list := reports("a", first, n)
	for i := range list {
		list[i].T, list[i].Clock = 1_800_000_000_000+list[i].Seq*apart, nil
	}
	return list
}

func TestReportsThatAreScatteredOverTimeHaveARateLimit(t *testing.T) {
	run(t, ingest.Options{}, func(r rig) {
		saved := 0
		for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(100 * time.Millisecond) {
			if err := r.save(anna, spaced(saved, 10, 660_000*7)); err == nil {
				saved += 10
			} else {
				r.want(err, apierr.RateLimited)
			}
		}
		if saved < 320 || saved > 420 {
			r.Errorf("%d reports were taken in a minute", saved)
		}
		r.want(r.save(anna, spaced(saved-1, 1, 660_000*7)), "")
		r.want(r.save(command.Address{Shard: anna.Shard, Lane: anna.Lane}, spaced(0, 1000, 660_000)), "")
	})
}

func TestARequestThatOpensTooManyPagesOfTracksIsTooLarge(t *testing.T) {
	run(t, ingest.Options{}, func(r rig) {
		wide := watching(0, 900, report.MaxTracks, func(_, track int) int { return track })
		r.want(r.save(anna, wide), "")
		for i, one := range spaced(900, len(wide), 60_000) {
			wide[i].Seq, wide[i].T, wide[i].Clock = one.Seq, one.T, nil
		}
		r.want(r.save(anna, wide), apierr.TooLarge)
		r.want(r.save(anna, wide[:100]), "")
	})
}

func TestNarrowReportsOpenNoPagesForWideOnes(t *testing.T) {
	run(t, ingest.Options{}, func(r rig) {
		var pairs []report.Report
		for i, one := range spaced(0, 400, 60_000) {
			wide := watching(2*i+1, 1, report.MaxTracks, func(_, track int) int { return track })[0]
			one.Seq, wide.T, wide.Clock = int64(2*i), one.T, nil
			pairs = append(pairs, one, wide)
		}
		r.want(r.save(anna, pairs), apierr.TooLarge)
	})
}

func TestRetriesInAnOutageUseUpNoneOfTheLimitOnScatteredReports(t *testing.T) {
	run(t, ingest.Options{}, func(r rig) {
		r.shards.Before(func(context.Context, uint32) error { return apierr.New(apierr.Unavailable, "it has no leader") })
		for range 20 {
			r.want(r.save(anna, spaced(0, 480, 60_000)), apierr.Unavailable)
		}
		r.shards.Before(nil)
		time.Sleep(time.Second)
		r.want(r.save(anna, spaced(0, 480, 60_000)), "")
	})
}

func TestNoBacklogMeetsTheLimitOnScatteredReports(t *testing.T) {
	t.Run("eight hours of a gallery in the background", func(t *testing.T) {
		run(t, ingest.Options{}, func(r rig) {
			for first := 0; first < 8*60; first += 15 {
				gallery := watching(first, 15, 98, func(_, track int) int { return track })
				for i, one := range spaced(first, len(gallery), 60_000) {
					gallery[i].T, gallery[i].Clock = one.T, nil
				}
				r.want(r.save(anna, gallery), "")
			}
		})
	})
	t.Run("twelve hours at once", func(t *testing.T) {
		run(t, ingest.Options{}, func(r rig) {
			for first := 0; first < 12*3600; first += 1000 {
				r.want(r.save(anna, spaced(first, 1000, 1000)), "")
			}
		})
	})
	t.Run("a background tab's day", func(t *testing.T) {
		run(t, ingest.Options{}, func(r rig) {
			r.want(r.save(anna, spaced(0, 720, 60_000)), "")
			r.want(r.save(anna, spaced(720, 720, 60_000)), "")
		})
	})
	t.Run("a quarter of an hour in any order, three times", func(t *testing.T) {
		run(t, ingest.Options{}, func(r rig) {
			for _, i := range rand.New(rand.NewPCG(1, 1)).Perm(3 * 900) {
				r.want(r.save(anna, spaced(i%900, 1, 1000)), "")
			}
		})
	})
}
