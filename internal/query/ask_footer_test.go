package query_test

import (
	"testing"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/query"
)

// No sign-off marks these lines as a signature.
func TestAFirmsNumbersAreNoRoom(t *testing.T) {
	d := meeting{people: 5, senders: 1, seconds: 300, noCameras: true, downlink: map[int]runs{1: {{180, 200}}}}.service()
	for _, footer := range []string{"VAT no. GB123456789", "Reg. no. 12345678", "HRB 123456", "IBAN DE89370400440532013000", "Tax ID 911144442", "SIRET 73282932000074"} {
		v, err := d.Ask(t.Context(), "u-001: my video froze at 20:15.\n\nAcme Ltd, "+footer, "", query.Options{At: at(300)})
		if err != nil || v.Side != verdict.Viewer {
			t.Errorf("%q gives %v", footer, err)
		}
	}
}
