// Package app plays a room's sessions through a real client library, which numbers, stamps, keeps and resends reports on its own.
//
// An app in another process reads a list of Part as JSON, and writes a Count on each line.
// This file and goapp are also built against earlier releases, so they use only what release 1.0.0 had.
package app

import (
	"context"
	"crypto/tls"
	"sync"
	"time"

	"example.com/freezeframe/client"
	"example.com/freezeframe/report"
)

// Part is what one session has to report, a second at a time.
type Part struct {
	Session string          `json:"session"`
	URLs    []string        `json:"urls"`
	Token   string          `json:"token"`
	Reports []report.Report `json:"reports"`
}

// Count is what a library says of a session. Done marks the last one, after it was closed.
type Count struct {
	Session string `json:"session"`
	Made    int64  `json:"made"`
	Saved   int64  `json:"saved"`
	Dropped int64  `json:"dropped"`
	Error   string `json:"error,omitzero"`
	Done    bool   `json:"done,omitzero"`
}

// Play sends the parts through the Go client. They end early if stop is closed. It may call tell concurrently.
func Play(ctx context.Context, stop <-chan struct{}, parts []Part, trust *tls.Config, tell func(Count)) {
	var sessions sync.WaitGroup
	for _, part := range parts {
		sessions.Go(func() { part.play(ctx, stop, trust, tell) })
	}
	sessions.Wait()
}

func (p Part) play(ctx context.Context, stop <-chan struct{}, trust *tls.Config, tell func(Count)) {
	sender, err := client.New(client.Options{URLs: p.URLs, Token: p.Token, TLS: trust})
	if err != nil {
		tell(Count{Session: p.Session, Error: err.Error(), Done: true})
		return
	}
	count := func(err error, done bool) {
		stats := sender.Stats()
		c := Count{Session: p.Session, Made: stats.Made, Saved: stats.Saved, Dropped: stats.Dropped, Done: done}
		if err != nil {
			c.Error = err.Error()
		}
		tell(c)
	}
	defer func() { count(sender.Close(ctx), true) }()
	for _, r := range p.Reports {
		select {
		case <-stop:
			return
		case <-time.After(time.Second):
			count(sender.Report(r), false)
		}
	}
}
