package node_test

import (
	"strings"
	"testing"

	"sunkv/internal/testing/processcluster"
	"sunkv/internal/tools/devcluster"
)

func TestPlainDBSizeOfAClusterClientIsRefusedAfterARestart(t *testing.T) {
	t.Parallel()
	cluster := processcluster.StartCluster(t, devcluster.Options{Regions: processcluster.ThreeRegions, NodesPerRegion: 2})
	node := cluster.Nodes()[0]
	if err := processcluster.NewRedisClient(t, node).ClusterShards(t.Context()).Err(); err != nil {
		t.Fatal(err)
	}
	cluster.KillAll()
	if err := cluster.RestartAll(t.Context()); err != nil {
		t.Fatal(err)
	}
	if count, err := processcluster.NewRedisClient(t, node).DBSize(t.Context()).Result(); err == nil || !strings.Contains(err.Error(), "DBSIZE SHARD default") {
		t.Errorf("DBSIZE returned %d with the error %v, expected the advice DBSIZE SHARD default", count, err)
	}
}
