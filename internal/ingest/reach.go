package ingest

import (
	"sync/atomic"
	"time"

	"example.com/freezeframe/internal/lib/apierr"
)

// A shard keeps its votes, cohorts' marks and notes of trouble by the page of time. A report of 25 bytes that is alone in its
// page thus takes kilobytes in every copy, and two blocks of history. So the pages that a session opens have a rate limit of their own.
const (
	// Reports that adjoin open a page in 32 s, and so meet the limit on bytes first.
	pagesBurst, pagesPerSecond = 2560, 10
	// leapPages is what a page costs that has no neighbour. A long freeze leaves notes on the minutes before it, which neighbours share.
	leapPages = 8
	// Each troubled track has pages of its own in the windows. So many cost as much as one page of the rest.
	tracksInPage = 32
	// mostPagesAtOnce is how far one request may overdraw the burst. It is a full post of usual reports, however they lie.
	mostPagesAtOnce = 1000 * (leapPages + 1)
	// mostTrackPagesAtOnce is the same for the pages of all its tracks.
	mostTrackPagesAtOnce = 50_000
	// nearPages apart are the reports of a background tab.
	nearPages = 2
	// pagesInRun keeps a stream's run below that.
	pagesInRun = 64
	// recentPages is the bits of reach.opened.
	recentPages = 64

	pageTime = time.Second / pagesPerSecond
)

var errReachAtOnce = apierr.New(apierr.TooLarge, "these reports have too many tracks at too many different times: send fewer in one request")

var errReach = apierr.New(apierr.RateLimited,
	"this session's reports are scattered over too much time: the limit is %d hours of reports that adjoin, or %d that lie minutes apart, and less with dozens of tracks", pagesBurst*32/3600, pagesBurst/leapPages)

// reach is how many pages a session may still open.
type reach struct {
	fullAt atomic.Int64 // as an allowance's
	recent recentlyOpened
}

// recentlyOpened has the pages near a session's last report that it has opened on its present relay. Retries and disorder among those are free.
type recentlyOpened struct {
	// opened has a bit for each page from first on.
	first  int64
	opened uint64
	relay  uint32
	// width is the least that any of those pages has paid for its tracks.
	width uint32
}

// open returns what a report in a page costs.
func (r *recentlyOpened) open(relay, width uint32, page int64) (cost int) {
	cost = 1
	switch beyond := max(r.first-page, page-(r.first+recentPages-1)); {
	case beyond > nearPages:
		r.first, r.opened, cost = page-recentPages/2, 0, leapPages
	case page < r.first:
		r.first, r.opened = page, r.opened<<beyond
	case beyond > 0:
		r.first, r.opened = r.first+beyond, r.opened>>beyond
	}
	if relay != r.relay || width > r.width {
		r.relay, r.width, r.opened = relay, width, 0
	}
	bit := uint64(1) << (page - r.first)
	if r.opened&bit != 0 {
		return 0
	}
	r.opened, r.width = r.opened|bit, width
	return cost + int(width)
}

// take charges for the pages that some runs open, and returns the charge. A session that is over its limit may go on in those that it has.
func (r *reach) take(now time.Duration, runs []Run) (time.Duration, error) {
	recent, cost, trackPages := r.recent, 0, 0
	for i := range runs {
		for _, page := range runs[i].pages {
			layout := runs[i].Layout
			if opened := recent.open(layout.relay, uint32(layout.received/tracksInPage), page); opened > 0 {
				cost, trackPages = cost+opened, trackPages+layout.received
			}
		}
	}
	if cost == 0 {
		return 0, nil
	}
	owed, charge := max(time.Duration(r.fullAt.Load())-now, 0), time.Duration(cost)*pageTime
	switch {
	case cost > mostPagesAtOnce, trackPages > mostTrackPagesAtOnce:
		return 0, errReachAtOnce
	case owed >= pagesBurst*pageTime:
		return 0, errReach
	}
	r.recent = recent
	r.fullAt.Store(int64(now + owed + charge))
	return charge, nil
}

// refund is for reports that the cluster could not take, and has asked for again.
func (r *reach) refund(charge time.Duration) { r.fullAt.Add(-int64(charge)) }
