package fanout

import "context"

type asking = func(context.Context, *askRequest) (*askResponse, error)

// marking turns the indexes that an answer has seen into marks, so that a later round is refused by a copy that a vouch has left out.
func (logs Logs) marking(ask asking) asking {
	return func(ctx context.Context, request *askRequest) (*askResponse, error) {
		response, err := ask(ctx, request)
		if err != nil {
			return nil, err
		}
		for shard, index := range response.Seen {
			known, _ := logs(shard)
			response.Seen[shard] = known.Mark(index)
		}
		return response, nil
	}
}
