package shard_test

import (
	"testing"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/cborenc"
)

func TestSettingsThatABackupPutsOffAreRefused(t *testing.T) {
	d := newGuarded(t)
	d.do(command.KindSettings, &command.Settings{MapVersion: 1, LaneSize: 4, FoundingShards: 1, Shards: 2, RoomShards: 1})
	d.do(command.KindFreeze, &command.Freeze{Backup: 1, Until: d.now + 60_000})
	grown := command.Encode(command.KindSettings, &command.Settings{MapVersion: 2, LaneSize: 8, FoundingShards: 1, Shards: 2, RoomShards: 2})
	var result command.Result
	d.index++
	if err := cborenc.Unmarshal(must(d.Apply(d.index, grown)), &result); err != nil {
		t.Fatal(err)
	}
	if size := d.Settings().LaneSize; size != 4 || result.Refusal == nil || result.Refusal.Code != apierr.Overloaded {
		t.Errorf("the lane size is %d, and the refusal %v", size, result.Refusal)
	}
}
