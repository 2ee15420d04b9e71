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
