package auth

import "testing"

func TestGroupsOfAnotherShapeGrantNothingAndRefuseNobody(t *testing.T) {
	const ann, agent = `"email": "ann@brightwell.example", "email_verified": true`, "oidc:ann@brightwell.example"
	for claims, want := range map[string]string{
		ann + `, "groups": [{"id": "7", "name": "sales"}]`: agent,
		ann + `, "groups": {"sales": ["member"]}`:          agent,
		ann + `, "groups": [7, null, ["sales"]]`:           agent,
		`"groups": [{"id": "7"}, "support"]`:               "oidc:u-1",
		`"groups": [{"name": "support"}]`:                  "",
		`"groups": {"support": false}`:                     "",
	} {
		for _, given := range [][2]string{{", " + claims, `{"sub": "u-1"}`}, {"", `{"sub": "u-1", ` + claims + `}`}} {
			if who, err := signInWith(t, given[0], given[1]); who.Name != want || (err == nil) != (want != "") {
				t.Errorf("%q: got %q, %v", given, who.Name, err)
			}
		}
	}
}
