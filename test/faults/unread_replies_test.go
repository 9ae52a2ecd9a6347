package faults

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"sunkv/internal/testing/processcluster"
	"sunkv/internal/testing/resptest"
	"sunkv/internal/tools/devcluster"
)

func TestUnreadRepliesOfWritesStayWithinTheMemoryBound(t *testing.T) {
	if !*assertsBounds {
		t.Skip("needs -bounds, because it saturates the machine")
	}
	t.Run("default limit", func(t *testing.T) { runUnreadReplies(t, devcluster.Options{}, 1<<20, 7, 1536) })
	t.Run("largest values and 1 GiB", func(t *testing.T) {
		runUnreadReplies(t, newSmallMemoryOptions(), 4<<20-1024, 2, smallMemoryLimitMiB)
	})
}

const smallMemoryLimitMiB = 1024

// newSmallMemoryOptions gives each node many processors, and smallMemoryLimitMiB with the default cache of that limit.
// A development cluster would derive its cache from the machine.
func newSmallMemoryOptions() devcluster.Options {
	return devcluster.Options{
		Regions: processcluster.ThreeRegions, DisableEmulator: true, NodeFlags: []string{"--cache-mib", fmt.Sprint(smallMemoryLimitMiB / 8)},
		MemoryLimitBytes:   smallMemoryLimitMiB << 20,
		BuildCommandPrefix: func(devcluster.Node) []string { return []string{"env", "GOMAXPROCS=24"} },
	}
}

// runUnreadReplies pipelines blocks that write, and return valueCount values of sizeBytes.
func runUnreadReplies(t *testing.T, options devcluster.Options, sizeBytes, valueCount int, boundMiB float64) {
	const shardCount, connectionCount = 40, 500
	options.Regions, options.DisableEmulator = processcluster.ThreeRegions, true
	f := startFixture(t, options, 1)
	metrics, err := processcluster.ReadMetrics(t.Context(), f.cluster.NewAdminClient(f.nodes[0]), false)
	f.require(err)
	if limitBytes := int64(metrics["go_gc_gomemlimit_bytes"]); options.MemoryLimitBytes > 0 && (limitBytes == 0 || limitBytes > options.MemoryLimitBytes) {
		t.Fatalf("the runtime of a node has a memory limit of %d bytes, expected at most %d", limitBytes, options.MemoryLimitBytes)
	}
	home, value := f.connectRegion(sourceRegion), strings.Repeat("v", sizeBytes)
	f.require(f.runForIndexes(shardCount, 1, func(shard int) error { return encodePipeline(shard, 1, "SET", value).send(home) }))
	for index := range connectionCount {
		tag := fmt.Sprintf(" {flood-%d}", index%shardCount)
		block := "MULTI\nINCR" + tag + "count\nMGET" + strings.Repeat(tag+"key", valueCount) + "\nEXEC\n"
		resptest.Dial(t, f.listClientAddresses(sourceRegion)[0]).SendRaw([]byte(strings.Repeat(block, 100)))
	}
	for end := time.Now().Add(16 * time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		for _, node := range f.nodes {
			if residentMiB := f.readResidentMiB(node); residentMiB > boundMiB {
				t.Fatalf("node %s has %.0f MiB resident, expected at most %.0f", node.Name, residentMiB, boundMiB)
			}
		}
	}
}
