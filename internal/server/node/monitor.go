package node

import (
	"cmp"
	"slices"

	"example.com/freezeframe/internal/cluster/monitor"
	"example.com/freezeframe/internal/cluster/shard"
	"example.com/freezeframe/internal/server/webhook"
)

// monitoring describes the monitor, which runs while this node leads shard 0, and lets this node judge for any.
func (n *Node) monitoring(config Config) (monitor.Config, error) {
	n.Router.ServeJudgements(n.server, n.admit)
	m := monitor.Config{Cluster: n.Router, Judge: n.Router.JudgeCase, VotesOf: n.Router.VotesOf, Now: config.Now, Overloaded: n.Watch.Overloaded, OnDuty: func() bool {
		return n.Route.ClusterVersion() >= shard.VotesVersion && slices.Contains(n.host.Load().Leading(), 0)
	}}
	if config.Webhook == "" {
		return m, nil
	}
	sender, err := webhook.New(config.Webhook, config.Secrets)
	m.Deliver, m.Audience.LeastRoom = sender.Deliver, cmp.Or(config.WebhookLeastRoom, webhook.DefaultLeastRoom)
	return m, err
}
