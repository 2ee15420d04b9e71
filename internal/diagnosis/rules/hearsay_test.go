package rules_test

import (
	"testing"

	"example.com/freezeframe/internal/diagnosis/verdict"
)

func TestASendersTicketBlamesNoRelayForATrackThatItsViewersKnewAsMuted(t *testing.T) {
	accounts := parseScene(t, "v1..4 relay=a responses=yes\nhost relay=a sends=mic,cam responses=yes\n20..30 feed host a\n20..31 said-muted host").play()
	if v := judgeEveryWay(t, accounts, "host", wholeSpan); v.Side == verdict.Relay {
		t.Errorf("it blames the relay: %s", v.Sentence)
	}
}
