package faults

import (
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"sunkv/internal/testing/processcluster"
	"sunkv/internal/tools/devcluster"
)

// readPeakResidentMiB returns the highest resident size that the process of node has had.
func (f *fixture) readPeakResidentMiB(node devcluster.Node) int {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", node.PID))
	f.require(err)
	_, rest, _ := strings.Cut(string(status), "VmHWM:")
	var peakKiB int
	_, err = fmt.Sscan(rest, &peakKiB)
	f.require(err)
	return peakKiB >> 10
}

func TestRestoreOfLargeValuesStaysWithinTheMemoryBound(t *testing.T) {
	if !*assertsBounds {
		t.Skip("needs -bounds, because it saturates the machine")
	}
	const shardCount, sizeBytes = 32, 4_190_000
	path, source := filepath.Join(t.TempDir(), "all.backup"), startFixture(t, newSmallMemoryOptions(), 1)
	home, randomBytes := source.connectRegion(sourceRegion), make([]byte, sizeBytes/2)
	source.require(source.runForIndexes(shardCount, 1, func(shard int) error {
		_, _ = rand.Read(randomBytes) // It never fails.
		return encodePipeline(shard, 1, "SET", hex.EncodeToString(randomBytes)).send(home)
	}))
	_, err := processcluster.RunCommand(t, "backup", path, "--admin", source.nodes[0].AdminAddress)
	source.require(err)
	source.cluster.Stop()

	target := startFixture(t, newSmallMemoryOptions(), 1)
	_, err = processcluster.RunCommand(t, "restore", path, "--admin", target.nodes[0].AdminAddress)
	for _, node := range target.cluster.Nodes() {
		if peakMiB := target.readPeakResidentMiB(node); peakMiB > smallMemoryLimitMiB {
			t.Errorf("node %s has had %d MiB resident, expected at most %d", node.Name, peakMiB, smallMemoryLimitMiB)
		}
	}
	target.require(err)
}
