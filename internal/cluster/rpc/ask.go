package rpc

import (
	"context"

	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/cborenc"
	"example.com/freezeframe/internal/lib/panics"
)

// Ask is Call with a request and a reply in CBOR.
func Ask[Reply any](ctx context.Context, c *Client, addr, method string, request any) (_ *Reply, err error) {
	body := cborenc.Marshal(request)
	if c.isLocal(addr) {
		h, _ := c.config.Local.unencoded.Load(method)
		if answer, direct := h.(unencoded[Reply]); direct {
			defer panics.Panic(method, &err)
			return answer(ctx, body)
		}
	}
	body, err = c.Call(ctx, addr, method, body)
	if err != nil {
		return nil, err
	}
	reply := new(Reply)
	return reply, cborenc.Unmarshal(body, reply)
}

// AskAnyRelease is Ask for a node that may run a release which the cluster has left behind, and be another cluster's.
func AskAnyRelease[Reply any](ctx context.Context, c *Client, addr, method string, request any) (*Reply, error) {
	body, err := c.CallAs(ctx, AnyRelease, addr, method, cborenc.Marshal(request))
	if err != nil {
		return nil, err
	}
	reply := new(Reply)
	return reply, cborenc.Unmarshal(body, reply)
}

// Answer makes a Handler for Ask.
func Answer[Request, Reply any](h func(context.Context, *Request) (Reply, error)) Handler {
	return func(ctx context.Context, body []byte) ([]byte, error) {
		reply, err := decodeFor(ctx, h, body)
		if err != nil {
			return nil, err
		}
		return cborenc.Marshal(reply), nil
	}
}

// unencoded is a Handler that leaves its reply as it is.
type unencoded[Reply any] = func(ctx context.Context, body []byte) (*Reply, error)

// HandOver sets a handler for Ask whose replies belong to the caller. One in this process then gets them without their being encoded.
// The request is still copied, as a handler may outlast a caller who has had an answer from another node.
func HandOver[Request, Reply any](s *Server, method string, h func(context.Context, *Request) (*Reply, error)) {
	s.Handle(method, Answer(h))
	s.unencoded.Store(method, func(ctx context.Context, body []byte) (*Reply, error) { return decodeFor(ctx, h, body) })
}

func decodeFor[Request, Reply any](ctx context.Context, h func(context.Context, *Request) (Reply, error), body []byte) (none Reply, _ error) {
	request := new(Request)
	if err := cborenc.Unmarshal(body, request); err != nil {
		return none, apierr.New(apierr.Invalid, "unreadable request from a peer: %v", err)
	}
	return h(ctx, request)
}
