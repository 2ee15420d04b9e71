package cluster_test

import (
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/go-json-experiment/json"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/tools/launch"
)

// The edge has its own keys file, so the nodes refuse it every call that is not listed as an edge's.
// The routes come from the API's description, so that a new one is tried too.
func TestAnEdgeServesEveryRouteButTheOperators(t *testing.T) {
	c := start(t, launch.Config{Nodes: 3, Edges: 1})
	opened := time.Now().Add(-10 * time.Minute).UnixMilli()
	var call *meeting
	for i := range 6 {
		call = c.openMeeting(meeting{id: fmt.Sprint("call-", i), relay: "fra-3", opened: opened, hit: true}, 3)
		call.sendAll()
	}
	var incident string
	eventually(t, "the relay's incident", func() error {
		if incident = call.await(verdict.Final).Incident; incident == "" {
			return fmt.Errorf("the verdict names none")
		}
		return nil
	})

	span := call.span()
	values := map[string]string{
		"room": call.id, "participant": person(1), "relay": call.relay, "q": person(1) + ", room " + call.id + ", last 15 minutes",
		"from": fmt.Sprint(span.From), "to": fmt.Sprint(span.To), "at": fmt.Sprint(opened + lossAt*1000), "evidence": "relays",
	}
	edge := c.Edges[0].URL
	ticket := fmt.Sprintf("?participant=%s&from=%d&to=%d", person(1), span.From, span.To)
	var issued, shared struct {
		ID    string `json:"id"`
		Token string `json:"token"`
	}
	check(t, json.Unmarshal(answerTo(t, http.MethodPost, edge+"/v1/rooms/"+call.id+"/issued"+ticket, c.AgentKey, ""), &issued))
	check(t, json.Unmarshal(answerTo(t, http.MethodPost, edge+"/v1/rooms/"+call.id+"/shared"+ticket, c.AgentKey, ""), &shared))

	ids := map[string]string{"issued": issued.ID, "incident": incident, "affected": incident}
	bearers := map[string]string{"register": c.BackendKey, "reports": call.tokens[1], "shared": shared.Token, "metrics": c.OperatorKey, "status": c.OperatorKey}
	bodies := map[string]string{
		"register":    `{"sessions": [{"session": "latecomer", "participant": "u-latecomer"}]}`,
		"reports":     fmt.Sprintf(`{"reports": [{"seq": 0, "t": %d}]}`, opened+1000),
		"ask_in_body": fmt.Sprintf(`{"q": %q}`, values["q"]),
		"sign_in":     fmt.Sprintf(`{"key": %q}`, c.AgentKey),
	}
	needProvider := []string{"oidc_begin", "oidc_sign_in"} // they call no node

	spec, err := openapi3.NewLoader().LoadFromData(answerTo(t, http.MethodGet, edge+"/openapi.yaml", "", ""))
	check(t, err)
	for path, item := range spec.Paths.Map() {
		for method, operation := range item.Operations() {
			name := operation.OperationID
			if onlyForOperators(operation) || slices.Contains(needProvider, name) {
				continue
			}
			t.Run(name, func(t *testing.T) {
				values["id"] = ids[name]
				bearer, special := bearers[name]
				if !special {
					bearer = c.AgentKey
				}
				answerTo(t, method, edge+filledIn(path, operation, values), bearer, bodies[name])
			})
		}
	}
}

func onlyForOperators(operation *openapi3.Operation) bool {
	if operation.Security == nil || len(*operation.Security) != 1 {
		return false
	}
	_, operators := (*operation.Security)[0]["operatorKey"]
	return operators
}

// filledIn returns a route's path and query, with each parameter that has a value.
func filledIn(path string, operation *openapi3.Operation, values map[string]string) string {
	query := url.Values{}
	for _, parameter := range operation.Parameters {
		switch p := parameter.Value; {
		case p.In == openapi3.ParameterInPath:
			path = strings.Replace(path, "{"+p.Name+"}", url.PathEscape(values[p.Name]), 1)
		case p.Name == "at" && !p.Required: // a ticket's is when it was written
		case values[p.Name] != "":
			query.Set(p.Name, values[p.Name])
		}
	}
	return path + "?" + query.Encode()
}

// answerTo returns the body of an answer, which must be a success and come whole. It repeats a call that is refused for now.
func answerTo(t *testing.T, method, address, bearer, body string) (answer []byte) {
	t.Helper()
	eventually(t, "an answer from "+address, func() error {
		request, err := http.NewRequestWithContext(t.Context(), method, address, strings.NewReader(body))
		check(t, err)
		request.Header.Set("Authorization", "Bearer "+bearer)
		response, err := http.DefaultClient.Do(request)
		check(t, err)
		defer response.Body.Close()
		answer, err = io.ReadAll(response.Body)
		if response.Header.Get("Retry-After") != "" {
			return fmt.Errorf("%s: %s", response.Status, answer)
		}
		if err != nil || response.StatusCode != http.StatusOK {
			t.Fatalf("%s %s: %s, %v: %.300s", method, address, response.Status, err, answer)
		}
		return nil
	})
	return answer
}
