package clients_test

import (
	"strings"
	"testing"

	"sunkv/internal/testing/processcluster"
	"sunkv/internal/tools/devcluster"
)

func TestSocketIOAdaptersDeliverBetweenRegionsAcrossAHandoff(t *testing.T) {
	t.Parallel()
	processcluster.RequireProgram(t, "node", "--eval",
		"['ioredis', 'redis', 'socket.io', 'socket.io-client', '@socket.io/redis-adapter', '@socket.io/redis-streams-adapter'].map(require)")
	cluster := processcluster.StartCluster(t, devcluster.Options{Regions: processcluster.ThreeRegions, NodesPerRegion: 2})
	if err := newSunkvClient(t, cluster, "tokyo").Set(t.Context(), "key", "value", 0).Err(); err != nil {
		t.Fatal(err)
	}
	leader, reader := "tokyo", "frankfurt"
	handOff := func(t *testing.T) {
		leader, reader = reader, leader
		pinShard(t, cluster, "default", leader, reader)
	}
	for _, name := range []string{
		"plain/ioredis/standalone", "plain/ioredis/cluster", "plain/node-redis/standalone", "plain/node-redis/cluster",
		"sharded/ioredis/standalone", "sharded/ioredis/cluster", "sharded/node-redis/standalone", "sharded/node-redis/cluster",
		"streams/ioredis/standalone", "streams/ioredis/cluster", "streams/node-redis/standalone", "streams/node-redis/cluster",
	} {
		t.Run(name, func(t *testing.T) {
			arguments := append(strings.Split(name, "/"), listAddresses(cluster, "tokyo")[0], listAddresses(cluster, "frankfurt")[1])
			runScriptDuring(t, func() { handOff(t) }, "node", "testdata/check_socket_io.js", arguments...)
		})
	}
}
