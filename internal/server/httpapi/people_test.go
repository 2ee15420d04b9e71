package httpapi

import (
	"fmt"
	"net/http"
	"testing"

	"example.com/freezeframe/internal/server/auth"
)

func TestAnUnknownPersonDiffersFromOneWhoWasAway(t *testing.T) {
	b := newRig(t)
	b.fillRoom()
	for query, want := range map[string]int{span: 1, fmt.Sprint("to=", opened): 0} {
		if got := b.want(http.StatusOK, "GET /v1/people/u-1/sessions?"+query, b.as(auth.Agent), ""); len(got.json["sessions"].([]any)) != want {
			t.Errorf("%s: got %s", query, got.Body)
		}
	}
	b.want(http.StatusNotFound, "GET /v1/people/u-404/sessions?"+span, b.as(auth.Agent), "")
}
