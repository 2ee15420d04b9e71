package main

import (
	"context"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/go-json-experiment/json"

	"example.com/freezeframe/internal/apiclient"
	"example.com/freezeframe/internal/cluster/dispatch"
	"example.com/freezeframe/internal/lib/apierr"
)

// locateWithin is what a node that hangs adds to a command. A status takes a second if another node does.
const locateWithin = 2 * time.Second

// whereabouts is the cluster that a command is about to change.
type whereabouts struct {
	urls []string
	// status is nil if no process has given one, as in an outage. The command may still succeed.
	status *dispatch.Status
	// answeredAt is the first URL that gave one.
	answeredAt string
}

// locate asks each of a client's URLs which cluster it serves. It fails if they differ, as any of them may be given the change.
func locate(ctx context.Context, client *apiclient.Client) (whereabouts, error) {
	ctx, cancel := context.WithTimeout(ctx, locateWithin)
	defer cancel()
	found := whereabouts{urls: client.URLs()}
	answers := make([]dispatch.Status, len(found.urls))
	keyRefused := make([]bool, len(found.urls))
	var asking sync.WaitGroup
	for i, node := range found.urls {
		asking.Go(func() {
			text, err := client.StatusAt(ctx, node)
			_ = json.Unmarshal(text, &answers[i]) // what is no status names no cluster
			keyRefused[i] = apierr.Is(err, apierr.Unauthorized)
		})
	}
	asking.Wait()
	for i, answer := range answers {
		switch {
		case answer.Cluster == "":
		case found.status == nil:
			found.status, found.answeredAt = &answers[i], found.urls[i]
		case answer.Cluster != found.status.Cluster:
			return found, usagef("%s serves cluster %s, and %s serves cluster %s, so nothing was changed; give the URLs of one cluster",
				redacted(found.answeredAt), found.status.Cluster, redacted(found.urls[i]), answer.Cluster)
		}
	}
	if i := slices.Index(keyRefused, true); i >= 0 && found.status != nil {
		return found, usagef("%s refuses the key that %s takes, and may serve another cluster, so nothing was changed", redacted(found.urls[i]), redacted(found.answeredAt))
	}
	return found, nil
}

// redacted leaves out the password that a proxy's URL may have.
func redacted(address string) string {
	if parsed, err := url.Parse(address); err == nil {
		return parsed.Redacted()
	}
	return address
}

func (w whereabouts) isTrial() bool { return w.status != nil && w.status.Trial }

func (w whereabouts) String() string {
	var urls []string
	for _, address := range w.urls {
		urls = append(urls, redacted(address))
	}
	at := strings.Join(urls, ", ")
	switch {
	case w.status == nil:
		return "the cluster at " + at
	case w.isTrial():
		return fmt.Sprintf("the trial cluster %s at %s", w.status.Cluster, at)
	}
	return fmt.Sprintf("cluster %s at %s", w.status.Cluster, at)
}
