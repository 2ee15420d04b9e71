package apiclient

import (
	"context"
	"errors"
	"net/http"
	"slices"

	"example.com/freezeframe/internal/lib/apierr"
)

// URLs returns those that the client was given.
func (c *Client) URLs() []string { return slices.Clone(c.config.URLs) }

// StatusAt returns the cluster's status as the process at one URL gives it.
func (c *Client) StatusAt(ctx context.Context, node string) ([]byte, error) {
	return c.fetch(ctx, node, request{method: http.MethodGet, path: "/v1/status", key: c.config.OperatorKey})
}

// StayWith has the operator's calls begin at one of the URLs, and go to another only if that fails or has not answered in any request's time.
// The client is then no longer safe for concurrent use.
func (c *Client) StayWith(node string) { c.favourite = node }

// operate sends an operator's request.
func (c *Client) operate(ctx context.Context, r request) ([]byte, error) {
	if c.favourite != "" {
		attempt, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		answer, err := c.fetch(attempt, c.favourite, r)
		if err == nil || !Temporary(err) || apierr.From(err).Unfinished || len(c.config.URLs) == 1 {
			return answer, err
		}
		if _, answered := errors.AsType[*Error](err); !answered {
			c.favourite = ""
		}
	}
	return c.call(ctx, r, writePatience)
}
