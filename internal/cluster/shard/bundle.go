package shard

import (
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lib/apierr"
)

func (s *Shard) applyBundle(index uint64, body []byte) (results []byte, err error) {
	for entry := range command.Bundled(body) {
		var result []byte
		if command.IsGateways(entry) {
			result, err = s.apply(index, entry)
		} else {
			result, err = refuse(apierr.New(apierr.Invalid, "a bundle holds only deliveries and heartbeats"))
		}
		if err != nil {
			return nil, err
		}
		results = command.AppendBundled(results, result)
	}
	return results, nil
}
