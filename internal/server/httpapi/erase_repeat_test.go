package httpapi

import (
	"context"

	"example.com/freezeframe/internal/server/erasure"
)

func (f *fake) SettleVouches(context.Context, *erasure.Statements) error {
	return f.note("settle vouches")
}
