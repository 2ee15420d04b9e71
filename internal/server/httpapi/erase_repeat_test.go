package httpapi

import (
	"context"

	"example.com/freezeframe/internal/server/erasure"
)

func (f *fake) SettleVouches(context.Context, *erasure.Statements) error {
	return f.note("settle vouches")
}

func (f *fake) RepeatPart(context.Context, *erasure.Statements) error {
	return f.note("repeat a part")
}
