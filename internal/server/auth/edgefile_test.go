package auth

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestTheEdgesFileKnowsEveryKeyAndHoldsNone(t *testing.T) {
	file, path := NewFile(noon), filepath.Join(t.TempDir(), "keys.json")
	if err := file.WriteForEdges(path); err != nil {
		t.Fatal(err)
	}
	text, _ := os.ReadFile(EdgePath(path))
	edge, err := ReadFile(EdgePath(path))
	if err != nil {
		t.Fatal(err)
	}
	for _, key := range file.Keys {
		atNode, _ := NewKeys(file).Identify(key.Secret)
		atEdge, _ := NewKeys(edge).Identify(key.Secret)
		if atEdge != atNode || strings.Contains(string(text), key.Secret) != (key.Role == Signing) {
			t.Errorf("the %s key is %+v at an edge, whose file is %s", key.Role, atEdge, text)
		}
	}
	if _, ok := NewKeys(edge).Identify(""); ok {
		t.Error("an empty key was let in")
	}
}
