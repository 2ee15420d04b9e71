package auth

import (
	"testing"
	"time"
)

func TestASignInCodeEndsWithItsKey(t *testing.T) {
	now := time.Now()
	file := NewFile(now)
	keys := NewKeys(file)
	console := NewConsole(keys, false)
	who, _ := keys.Identify(file.Secret(Agent))
	early, late := console.NewCode(who, now), console.NewCode(who, now)
	_, before := console.Redeem(early, now)
	keys.use(NewFile(now))
	if _, after := console.Redeem(late, now); !before || after {
		t.Errorf("that a code works is %v, and %v once its key has gone", before, after)
	}
}
