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
	const shardCount, connectionCount, boundMiB = 40, 500, 1536
	f := startFixture(t, devcluster.Options{Regions: processcluster.ThreeRegions, DisableEmulator: true}, 1)
	home, value := f.connectRegion(sourceRegion), strings.Repeat("v", 1<<20)
	f.require(f.runForIndexes(shardCount, 1, func(shard int) error { return encodePipeline(shard, 1, "SET", value).send(home) }))
	for index := range connectionCount {
		tag := fmt.Sprintf(" {flood-%d}", index%shardCount)
		block := "MULTI\nINCR" + tag + "count\nMGET" + strings.Repeat(tag+"key", 7) + "\nEXEC\n"
		resptest.Dial(t, f.listClientAddresses(sourceRegion)[0]).SendRaw([]byte(strings.Repeat(block, 100)))
	}
	for end := time.Now().Add(8 * time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		for _, node := range f.nodes {
			if residentMiB := f.readResidentMiB(node); residentMiB > boundMiB {
				t.Fatalf("node %s has %.0f MiB resident, expected at most %d", node.Name, residentMiB, boundMiB)
			}
		}
	}
}
