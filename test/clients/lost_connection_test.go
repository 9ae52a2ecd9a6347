package clients_test

import (
	"os/exec"
	"testing"

	"sunkv/internal/kv/kvtest"
	"sunkv/internal/redis/command"
	"sunkv/internal/redis/server"
	"sunkv/internal/redis/server/servertest"
	"sunkv/internal/testing/processcluster"
	"sunkv/internal/topology"
)

func TestIoredisClusterKeepsWatchAndOrderAfterALostConnection(t *testing.T) {
	t.Parallel()
	processcluster.RequireProgram(t, "node", "--eval", "require('ioredis')")
	const nodeCount = 3
	var nodes []*servertest.Server
	var ranges []topology.SlotRange
	config := server.Config{Executor: kvtest.NewExecutor(command.Machine{})}
	for index := range nodeCount {
		nodes = append(nodes, servertest.StartServer(t, config))
		first, end := index*topology.SlotCount/nodeCount, (index+1)*topology.SlotCount/nodeCount
		ranges = append(ranges, topology.SlotRange{First: uint16(first), Last: uint16(end - 1), Node: nodes[index].Self()})
	}
	for _, node := range nodes {
		node.AssignRanges(ranges...)
	}
	if output, err := exec.CommandContext(t.Context(), "node", "testdata/check_lost_connection.js", nodes[0].Address).CombinedOutput(); err != nil {
		t.Fatalf("the script ended with %v:\n%s", err, output)
	}
}
