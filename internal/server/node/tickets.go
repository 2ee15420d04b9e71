package node

import "context"

// TakeTickets has a node hear the tickets that other gateways send it. An edge is sent none.
func (n *Node) TakeTickets(hear func(ctx context.Context, ticket []byte) ([]byte, error)) {
	if n.server != nil {
		n.Router.ServeTickets(n.server, n.admit, hear)
	}
}
