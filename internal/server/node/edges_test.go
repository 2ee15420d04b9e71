package node

import (
	"context"
	"encoding/binary"
	"io"
	"testing"

	"example.com/freezeframe/internal/cluster/dispatch"
	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/rpc"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/cluster/shard/tombstone"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/cborenc"
	"example.com/freezeframe/report"
)

func TestAnEdgesSecretGivesNoOperatorsRights(t *testing.T) {
	const secret = "the cluster's own long secret"
	limited, _ := rpc.EdgeSecret(secret)
	listen := func(secret string) *rpc.Server {
		server, err := rpc.Listen(rpc.ServerConfig{Listen: "127.0.0.1:0", Secrets: []string{secret}, EdgeMay: edgeMay})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { server.Close() })
		for _, method := range []string{dispatch.MethodPoll, dispatch.MethodPropose, dispatch.MethodChange, dispatch.MethodVouch} {
			server.Handle(method, func(context.Context, []byte) ([]byte, error) { return nil, nil })
		}
		server.HandleStream("backup.v1", func(context.Context, []byte, io.Writer) error { return nil })
		return server
	}
	dial := func(secret string) *rpc.Client {
		client, _ := rpc.NewClient(rpc.ClientConfig{Secrets: []string{secret}})
		t.Cleanup(func() { client.Close() })
		return client
	}
	proposal := func(group uint32, kind command.Kind) []byte {
		return append(binary.LittleEndian.AppendUint32(make([]byte, 8), group), command.Version, byte(kind))
	}
	erase := func(sessions ...command.ErasedSession) []byte {
		return append(proposal(1, command.KindErase), cborenc.Marshal(&command.Erase{Lane: command.LaneName{Room: "7731"}, Sessions: sessions})...)
	}
	node, edge := listen(secret).Addr(), dial(limited)
	for _, test := range []struct {
		method  string
		body    []byte
		allowed bool
	}{
		{dispatch.MethodPoll, nil, true},
		{dispatch.MethodPropose, proposal(1, command.KindDelivery), true},
		{dispatch.MethodPropose, proposal(1, command.KindErase), false},
		{dispatch.MethodPropose, erase(), false},
		{dispatch.MethodPropose, erase(command.ErasedSession{Hash: []byte("a crowd!")}), false},
		{dispatch.MethodPropose, erase(tombstone.Describe("7731", &report.Session{ID: "overtaken"}, 1)), true},
		{dispatch.MethodPropose, proposal(1, command.KindTick), false},
		{dispatch.MethodPropose, proposal(1, command.KindSettings), false},
		{dispatch.MethodPropose, proposal(placement.Directory, command.KindDelivery), false},
		{dispatch.MethodChange, nil, false},
		{dispatch.MethodVouch, nil, false},
	} {
		if _, err := edge.Call(t.Context(), node, test.method, test.body); test.allowed && err != nil || !test.allowed && !apierr.Is(err, apierr.Forbidden) {
			t.Errorf("%s %v: got %v", test.method, test.body, err)
		}
	}
	backup, err := edge.Stream(t.Context(), node, "backup.v1", nil)
	if err == nil {
		defer backup.Close()
		_, err = io.ReadAll(backup)
	}
	if !apierr.Is(err, apierr.Forbidden) {
		t.Errorf("a backup: got %v", err)
	}
	if _, err := dial(secret).Call(t.Context(), listen(limited).Addr(), dispatch.MethodPoll, nil); err == nil {
		t.Error("an edge passed for a node")
	}
}
