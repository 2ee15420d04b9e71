package rules

import "testing"

func TestBracesInANameStayAsTheyAre(t *testing.T) {
	words := blanks{"{viewer}", "{sender}", "{sender}", "Bo"}
	if got, want := words.fill("{{viewer} lost {sender}{other} {"), "{{sender} lost Bo{other} {"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestARelayWithNoNameLeavesNoHole(t *testing.T) {
	if got, want := (blanks{"{here}", ""}).fill("either relay {here} or Bo"), "either a relay or Bo"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}
