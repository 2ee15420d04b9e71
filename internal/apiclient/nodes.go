package apiclient

import (
	"context"
	"net/http"
	"slices"
)

// URLs returns those that the client was given.
func (c *Client) URLs() []string { return slices.Clone(c.config.URLs) }

// StatusAt returns the cluster's status as the process at one URL gives it.
func (c *Client) StatusAt(ctx context.Context, node string) ([]byte, error) {
	return c.fetch(ctx, node, request{method: http.MethodGet, path: "/v1/status", key: c.config.OperatorKey})
}
