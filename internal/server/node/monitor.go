package node

import (
	"cmp"
	"slices"

	"example.com/freezeframe/internal/cluster/monitor"
	"example.com/freezeframe/internal/cluster/shard"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/server/webhook"
)

// monitoring describes the monitor, which runs while this node leads shard 0.
func (n *Node) monitoring(config Config) (monitor.Config, error) {
	m := monitor.Config{Cluster: n.Router, Judge: query.New(n.Router, config.Now).JudgeCase, Now: config.Now, OnDuty: func() bool {
		return n.Route.ClusterVersion() >= shard.VotesVersion && slices.Contains(n.host.Load().Leading(), 0)
	}}
	if config.Webhook == "" {
		return m, nil
	}
	sender, err := webhook.New(config.Webhook, config.Secrets)
	m.Deliver, m.Audience.LeastRoom = sender.Deliver, cmp.Or(config.WebhookLeastRoom, webhook.DefaultLeastRoom)
	return m, err
}
