package auth

import (
	"testing"
	"time"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lib/apierr"
)

func TestTheTokensOfAnUpgradedClusterHoldAfterARestoreOfItsEarlierBackup(t *testing.T) {
	now := time.Now()
	file := NewFile(now)
	issuer, restored := NewKeys(file), NewKeys(file)
	restored.Origin = placement.UnknownOrigin
	const upgraded = 0x5eed | 1
	for origin, holds := range map[uint64]bool{upgraded: true, placement.UnknownOrigin: true, placement.NewClusterID(upgraded): false} {
		issuer.Origin = origin
		_, _, err := restored.Session(issuer.Token(command.Address{Lane: 1}, "u-1", now), now)
		if holds && err != nil || !holds && !apierr.Is(err, apierr.Unavailable) {
			t.Errorf("a token of origin %x gives %v", origin, err)
		}
	}
}
