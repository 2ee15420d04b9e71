package gateway

import (
	"context"
	"net"
	"testing"
	"time"

	"example.com/freezeframe/internal/cluster/wayin"
)

func TestAPortHangsOnlyIfItNeitherAnswersNorRefuses(t *testing.T) {
	port, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	find := func(within time.Duration) wayin.Finding {
		ctx, cancel := context.WithTimeout(t.Context(), within)
		defer cancel()
		return knock(ctx, wayin.Other{Gateway: "a", URL: "http://" + port.Addr().String()})
	}
	if find(50*time.Millisecond) != wayin.Hangs {
		t.Error("a port that accepts nobody does not hang")
	}
	_ = port.Close()
	if find(time.Minute) != wayin.Refuses {
		t.Error("a closed port does not refuse")
	}
}
