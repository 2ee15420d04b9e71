package cluster_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"example.com/freezeframe/internal/apiclient"
	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/tools/launch"
)

func TestALostShardRefusesAMailOnlyIfItMayNameOneOfItsRooms(t *testing.T) {
	c := start(t, launch.Config{Nodes: 5})
	l := c.planLoss()
	lost := c.openRoom(l.name("call", placement.FoundingShard, true), 3)
	well := c.openRoom(l.name("call", placement.FoundingShard, false), 3)
	lost.sendAll(roomSeconds)
	well.sendAll(roomSeconds)
	eventually(t, "every copy to have both rooms", func() error {
		if got, want := int(c.sumOf("freezeframe_reports_applied_total")), placement.Copies*2*3*roomSeconds; got < want {
			return fmt.Errorf("they have %d of %d reports", got, want)
		}
		return nil
	})
	c.Kill(l.nodes[0])
	c.Kill(l.nodes[1])

	ask := func(ctx context.Context, mentioned string) (*verdict.Verdict, error) {
		at := time.UnixMilli(well.opened).UTC().Format("15:04")
		mail := fmt.Sprintf("Hi,\nthe video froze for me in room %s at about %s. See %s.\nThanks, Anna Kowalska", well.id, at, mentioned)
		return l.client.Ask(ctx, mail, "UTC", apiclient.Options{})
	}
	for _, harmless := range []string{"above", l.name("form", placement.FoundingShard, false)} {
		if v := insist(t, func(ctx context.Context) (*verdict.Verdict, error) { return ask(ctx, harmless) }); v.Start == 0 || v.Reading.Room != well.id {
			t.Errorf("the mail that mentions %q gets %q", harmless, v.Sentence)
		}
	}
	// The copy that is left cannot tell a word that is no room from a room that it has not heard of.
	var refusals sync.WaitGroup
	for _, mentioned := range []string{lost.id, l.name("form", placement.FoundingShard, true)} {
		refusals.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), 1500*time.Millisecond)
			defer cancel()
			if v, err := ask(ctx, mentioned); err == nil {
				t.Errorf("a mail that may mean room %s, which is out of reach, gets %q", mentioned, v.Sentence)
			}
		})
	}
	refusals.Wait()
}
