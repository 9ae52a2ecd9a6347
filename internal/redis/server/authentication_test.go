package server_test

import (
	"context"
	"io"
	"net"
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

// dialVirtualServer starts a server within synctest.Test, and returns a connection whose replies are discarded.
func dialVirtualServer(t *testing.T, config server.Config) net.Conn {
	listener, clusterView := pipelistener.New(), &servertest.Server{}
	clusterView.AssignRanges()
	node := virtualtime.NewWorld(virtualtime.Config{}).StartNode(topology.Node{ID: 1})
	config.Clock, config.Topology = mono.NewSystemClock(), clusterView
	config.PubSub = pubsub.New(pubsub.Config{Loop: node, Network: node, Topology: clusterView})
	started := server.NewServer(config)
	go func() { _ = started.Serve(listener) }()
	connection := listener.Dial()
	t.Cleanup(func() {
		connection.Close()
		_ = started.Shutdown(context.Background())
	})
	go func() { _, _ = io.Copy(io.Discard, connection) }()
	return connection
}

func TestConnectionMustAuthenticateInTime(t *testing.T) {
	for text, isKept := range map[string]bool{"x": false, "PING\r\n": false, "RESET\r\n": false, "AUTH wrong\r\n": false, "AUTH secret\r\n": true} {
		synctest.Test(t, func(t *testing.T) {
			connection := dialVirtualServer(t, server.Config{CheckPassword: servertest.AcceptPassword("secret")})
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
