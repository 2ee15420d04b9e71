package query

import (
	"context"
	"fmt"
	"strings"
	"time"

	"golang.org/x/text/language"
	"golang.org/x/text/message"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/panel"
)

func (d *Service) tellOfPanel(ctx context.Context, h *hearing, v *verdict.Verdict) {
	if h.panel != panelCompared {
		return
	}
	v.Panel = panel.OneIn
	_, _, _, _, _, _ = fmt.Sprint, strings.Cut, time.Now, language.English, message.NewPrinter, ctx
}
