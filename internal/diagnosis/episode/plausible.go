package episode

import (
	"slices"

	"example.com/freezeframe/internal/diagnosis/symptom"
	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/report"
)

// dropImpossible makes unknown the numbers that no network can cause, such as a loss of -2 that was read as 16,777,214.
// It copies what it changes.
func dropImpossible(a *account.Account) {
	copied := false
	for i := range a.Reports {
		dur := a.Reports[i].Interval().Length()
		sent := func(t report.Sent) bool { return impossibleLoss(t.Kind, t.Lost, t.Packets, dur) }
		received := func(t report.Received) bool { return impossibleLoss(t.Kind, t.Lost, t.Packets, dur) }
		if r := &a.Reports[i]; r.RTT.Int() <= longestRTTMs && !slices.ContainsFunc(r.Sent, sent) && !anyOf(r.Received, received) {
			continue
		}
		if !copied {
			a.Reports, copied = slices.Clone(a.Reports), true
		}
		r := &a.Reports[i]
		r.Sent, r.Received = slices.Clone(r.Sent), slices.Clone(r.Received)
		if r.RTT.Int() > longestRTTMs {
			r.RTT = 0
		}
		for j := range r.Sent {
			if sent(r.Sent[j]) {
				r.Sent[j].Lost = 0
			}
		}
		for j := range r.Received {
			if received(r.Received[j]) {
				r.Received[j].Lost = 0
			}
		}
	}
}

// anyOf is slices.ContainsFunc, but copies only the few tracks that lost anything.
func anyOf(tracks []report.Received, test func(report.Received) bool) bool {
	for i := range tracks {
		if tracks[i].Lost.Int() > 0 && test(tracks[i]) {
			return true
		}
	}
	return false
}

// impossibleLoss reports whether more was lost than the track can have sent in the report and the longest outage before it.
func impossibleLoss(kind report.Kind, lost, packets report.Num, dur int64) bool {
	perSecond := max(symptom.OrdinaryPPS(kind), rate(packets, dur)/1000)
	return lost.Int() > perSecond*((dur+longestOutageMs)/1000)
}
