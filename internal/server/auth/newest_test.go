package auth

import (
	"testing"
	"time"
)

// A webhook's receiver is given the secret that follows from this key, so it must be the one that outlives the rotation.
func TestTheNewClusterKeyStaysTheNewestOncePromoted(t *testing.T) {
	founded := time.Unix(1_799_000_000, 0)
	file := NewFile(founded)
	added := file.Add(Cluster, "second", founded.Add(time.Hour))
	if err := file.Promote(added.Name); err != nil {
		t.Fatal(err)
	}
	if file.Secret(Cluster) != added.Secret {
		t.Error("the newest cluster key is the one that is about to be removed")
	}
}

func TestACommandDoesNotPresentAKeyThatWasAddedForOnePerson(t *testing.T) {
	file := NewFile(time.Now())
	first := file.Secret(Agent)
	own := file.Add(Agent, "kim", time.Now())
	if file.CommonSecret(Agent) != first {
		t.Error("a command would be logged as kim")
	}
	if err := file.Remove(Agent, firstName); err != nil || file.CommonSecret(Agent) != own.Secret {
		t.Errorf("after a rotation, a command has no key: %v", err)
	}
}
