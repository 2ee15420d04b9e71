package rules

import "testing"

func TestBracesInANameStayAsTheyAre(t *testing.T) {
	words := blanks{"{viewer}", "{sender}", "{sender}", "Bo"}
	if got, want := words.fill("{{viewer} lost {sender}{other} {"), "{{sender} lost Bo{other} {"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}
