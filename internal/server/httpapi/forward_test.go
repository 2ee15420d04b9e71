package httpapi

import (
	"context"
	"net/http"
	"reflect"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"

	"example.com/freezeframe/internal/cluster/fanout"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lib/cborenc"
	"example.com/freezeframe/internal/server/auth"
)

// midUpgrade has a node of release 4.0.0 for every room, once it has been asked so many times.
type midUpgrade struct {
	unaware int
	// down says that the node does not answer, and tried that it was sent a ticket.
	down, tried bool
	// ruling is that node's answer to any ticket.
	ruling ruling
}

func (*midUpgrade) JudgeFor(string) string { return "" }

func (u *midUpgrade) OldJudgeFor(string) string {
	if u.unaware--; u.unaware >= 0 {
		return ""
	}
	return "old"
}

func (u *midUpgrade) Forward(ctx context.Context, _ string, _ []byte, here fanout.Hearing) ([]byte, error) {
	u.tried = true
	if u.down {
		return here(ctx)
	}
	return cborenc.Marshal(u.ruling), nil
}

func TestANodeOfRelease4HearsATicketWhosePanelIsNotReady(t *testing.T) {
	b := newRig(t)
	b.fillRoom()
	b.cluster.onAnswer = func(_ *scan.Question, a *scan.Answer) error {
		a.Watermark = opened // so the verdict is provisional, like one whose panel is put off
		return nil
	}
	own := b.want(http.StatusOK, ticketLine, b.as(auth.Agent), "").json
	theirs := b.want(http.StatusOK, ticketLine, b.as(auth.Agent), "").json
	theirs["rules_version"] = 6.0
	encoded, err := json.Marshal(theirs)
	if err != nil || own["status"] != "provisional" {
		t.Fatal(err, own)
	}
	for name, c := range map[string]struct {
		judges midUpgrade
		want   map[string]any
	}{
		"a room that is known to be large": {midUpgrade{}, theirs},
		"one that the hearing finds so":    {midUpgrade{unaware: 1}, theirs},
		"a small one":                      {midUpgrade{unaware: 2}, own},
		"a node that has just stopped":     {midUpgrade{down: true}, own},
	} {
		c.judges.ruling, b.Judges = ruling{JSON: encoded, Reading: &verdict.Reading{Room: "7731"}}, &c.judges
		if got := b.want(http.StatusOK, ticketLine, b.as(auth.Agent), "").json; got["rules_version"] != c.want["rules_version"] {
			t.Errorf("%s: got rules %v", name, got["rules_version"])
		}
	}
}

func TestATicketWithAllWitnessesIsPassedOnWhileItsPanelIsNotReady(t *testing.T) {
	b := newRig(t)
	b.fillRoom()
	judges := &midUpgrade{down: true}
	b.Judges = judges
	b.want(http.StatusOK, ticketLine+"&witnesses=all", b.as(auth.Agent), "")
	if !judges.tried {
		t.Error("the ticket was heard here")
	}
}

func TestWhatIsIssuedSharedOrListedWhileAPanelIsNotReadyIsTheVerdictOfRelease4(t *testing.T) {
	b := newRig(t)
	b.fillRoom()
	agent := b.as(auth.Agent)
	theirs := b.want(http.StatusOK, ticketLine+"&witnesses=all", agent, "").json
	theirs["digest"], theirs["reply"] = "their digest", "their reply"
	encoded, err := json.Marshal(theirs)
	if err != nil {
		t.Fatal(err)
	}
	b.cluster.onAnswer = func(_ *scan.Question, a *scan.Answer) error {
		a.Watermark = opened // so the verdict is provisional, like one whose panel is put off
		return nil
	}
	b.Judges = &midUpgrade{ruling: ruling{JSON: encoded, Reading: &verdict.Reading{Room: "7731"}}}
	as := func(method, route string) string {
		return strings.NewReplacer("GET", method, "/verdict", route).Replace(ticketLine)
	}

	if issued := b.want(http.StatusOK, as("POST", "/issued"), agent, "").json["verdict"]; !reflect.DeepEqual(issued, theirs) {
		t.Errorf("issued %v, and that release said %v", issued, theirs)
	}
	if list := b.want(http.StatusOK, as("GET", "/witnesses.csv"), agent, ""); list.Header().Get("Freezeframe-Digest") != theirs["digest"] {
		t.Errorf("the witnesses come with %v", list.Header())
	}
	link := b.want(http.StatusOK, as("POST", "/shared"), agent, "").json["token"].(string)
	if view := b.want(http.StatusOK, "GET /v1/shared", link, "").json; view["reply"] != theirs["reply"] {
		t.Errorf("the customer sees %v", view)
	}
}
