package server_test

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	"sunkv/internal/platform/mono"
	"sunkv/internal/pubsub"
	"sunkv/internal/redis/server"
	"sunkv/internal/redis/server/servertest"
	"sunkv/internal/testing/pipelistener"
	"sunkv/internal/testing/virtualtime"
	"sunkv/internal/topology"
)

func TestConnectionMustAuthenticateInTime(t *testing.T) {
	for text, isKept := range map[string]bool{"x": false, "PING\r\n": false, "RESET\r\n": false, "AUTH wrong\r\n": false, "AUTH secret\r\n": true} {
		synctest.Test(t, func(t *testing.T) {
			listener, clusterView := pipelistener.New(), &servertest.Server{}
			clusterView.AssignRanges()
			node := virtualtime.NewWorld(virtualtime.Config{}).StartNode(topology.Node{ID: 1})
			secured := server.NewServer(server.Config{
				CheckPassword: servertest.AcceptPassword("secret"), Clock: mono.NewSystemClock(), Topology: clusterView,
				PubSub: pubsub.New(pubsub.Config{Loop: node, Network: node, Topology: clusterView}),
			})
			go func() { _ = secured.Serve(listener) }()
			defer func() { _ = secured.Shutdown(t.Context()) }()
			connection := listener.Dial()
			defer connection.Close()
			go func() { _, _ = io.Copy(io.Discard, connection) }()
			var err error
			for range 3 {
				time.Sleep(11 * time.Second)
				_, err = io.WriteString(connection, text)
			}
			if (err == nil) != isKept {
				t.Errorf("the third write of %q returned %v, expected success: %v", text, err, isKept)
			}
		})
	}
}
