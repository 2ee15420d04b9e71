package node

import (
	"cmp"
	"context"
	"slices"

	"example.com/freezeframe/internal/cluster/monitor"
	"example.com/freezeframe/internal/diagnosis/incident"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/server/webhook"
)

// monitoring describes the monitor, which runs while this node leads shard 0, and lets this node judge for any.
func (n *Node) monitoring(config Config) (monitor.Config, error) {
	n.Router.ServeJudgements(n.server, n.admit)
	m := monitor.Config{Cluster: n.Router, Regions: n.Router, Judge: n.Router.JudgeCase, Estimate: n.Router.EstimateCase, VotesOf: n.Router.VotesOf, Now: config.Now, Overloaded: n.Watch.Overloaded, OnDuty: func() bool {
		return slices.Contains(n.host.Load().Leading(), 0)
	}}
	m.Stored = n.Router.IncidentsDuring
	// A trial has the running cluster's incidents and secrets, and none of its later reports. It would tell of false ends.
	if cluster, _ := n.host.Load().Route().Map(); config.Webhook == "" || cluster.Lineage.Trial {
		return m, nil
	}
	sender, err := webhook.New(config.Webhook, config.Secrets)
	m.Deliver, m.Audience.LeastRoom = sender.Deliver, cmp.Or(config.WebhookLeastRoom, webhook.DefaultLeastRoom)
	m.Judge, m.Estimate = n.withViewers(m.Judge, m.Audience), n.withViewers(m.Estimate, m.Audience)
	return m, err
}

func (n *Node) withViewers(judge monitor.Judge, audience incident.Audience) monitor.Judge {
	return func(ctx context.Context, c incident.Case, mayClose bool) (query.Judgement, error) {
		judged, err := judge(ctx, c, mayClose)
		if err == nil {
			err = n.countViewers(ctx, judged.Incidents, audience)
		}
		return judged, err
	}
}

// countViewers adds the room's size to the incidents that too few watched for the webhook to hear of them.
func (n *Node) countViewers(ctx context.Context, incidents []incident.Incident, audience incident.Audience) (err error) {
	for at := range incidents {
		if i := &incidents[at]; !audience.Hears(i) {
			// An error that would last must not keep the incident from being stored.
			i.Viewers, err = query.Viewers(ctx, n.Router, i)
			if err != nil && (ctx.Err() != nil || apierr.Is(err, apierr.Unavailable) || apierr.Is(err, apierr.Overloaded)) {
				return err
			}
		}
	}
	return nil
}
