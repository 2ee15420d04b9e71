package rules

import (
	"fmt"
	"testing"

	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/lane/window"
)

// plainVotes weighs witnesses without the episode's nature.
type plainVotes struct{ fromViewer }

func (plainVotes) weigh(_ *facts, fates [window.Classes]int) votes {
	return votes{fates[window.Together], fates[window.Clean]}
}

// factsAmong returns those of a viewer on the relay "home", where the host is too, given how the others took in a guest.
func factsAmong(ofGuest []window.Outcome, onPanel bool) *facts {
	e := &episode.Episode{From: "host", Link: episode.Link{Relay: "home"}}
	guest := &senderOutcomes{each: ofGuest}
	f := &facts{
		Episode: e, vantage: plainVotes{}, others: []string{"guest"}, onSendersRelay: []string{},
		outcomes:  &outcomes{bySender: map[string]*senderOutcomes{"guest": guest}},
		relations: relations{list: []relation{{from: "host"}, {from: "guest", outcomes: guest, concurrent: e}}, places: map[string]int{"host": 0, "guest": 1}},
		further:   &furtherEvidence{ofPanel: func() bool { return onPanel }},
	}
	f.sender.Relay = "home"
	return f
}

func fared(relay string, together, partly, clean int) window.Outcome {
	o := window.Outcome{From: "guest", Relay: relay}
	o.Classes[window.Together], o.Classes[window.Partly], o.Classes[window.Clean] = together, partly, clean
	return o
}

func TestAHandfulAmongAThousandIsNoCrowd(t *testing.T) {
	for name, c := range map[string]struct {
		home  window.Outcome
		crowd bool
	}{
		"a few of a relay that had failed earlier": {fared("home", 30, 1100, 4), false},
		"their panel":           {fared("home", 1, 35, 0), false},
		"most of a large relay": {fared("home", 900, 100, 100), true},
		"its panel":             {fared("home", 28, 3, 3), true},
		"seven of a small room": {fared("home", 7, 30, 1), true},
	} {
		f := factsAmong([]window.Outcome{c.home, fared("other", 20, 30, 1000)}, false)
		if got := crowdLostOneSender(f); got != c.crowd {
			t.Errorf("%s: the viewer's relay is suspected: %t", name, got)
		}
		if got := partOfSendersRelayFailed(f); got != c.crowd {
			t.Errorf("%s: the sender's relay is suspected: %t", name, got)
		}
	}
}

func TestChanceSinglesNobodyOutInAPanelOfManyRelays(t *testing.T) {
	const relays, onEach = 700, 47
	for name, c := range map[string]struct {
		usual, most int
		onPanel     bool
		singledOut  bool
	}{
		"one relay's panel has six by chance": {1, 6, true, false},
		"a third of one relay's panel":        {1, 16, true, true},
		"six on every relay":                  {6, 6, true, true},
		"six of a whole relay":                {1, 6, false, true},
	} {
		var all []window.Outcome
		for i := range relays {
			all = append(all, fared(fmt.Sprintf("r%03d", i), c.usual, 0, onEach-c.usual))
		}
		all[300] = fared(all[300].Relay, c.most, 0, onEach-c.most)
		if got := factsAmong(all, c.onPanel).singledOutBeside("guest", func(string, votes) bool { return true }); got != c.singledOut {
			t.Errorf("%s: people were singled out: %t", name, got)
		}
	}
}

func TestAHandfulIsNotSingledOutWhereMostHadAnotherFault(t *testing.T) {
	f := factsAmong([]window.Outcome{fared("home", 45, 900, 130), fared("other", 300, 100, 700)}, false)
	if f.moreThanPrivate("guest", "home", "") || !f.moreThanPrivate("guest", "other", "") {
		t.Error("want only the other relay's people singled out")
	}
}
