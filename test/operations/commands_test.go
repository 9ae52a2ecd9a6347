package operations

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"sunkv/internal/adminapi"
	"sunkv/internal/testing/processcluster"
	"sunkv/internal/testing/testwait"
	"sunkv/internal/tools/devcluster"
)

func TestBackupAndRestoreIntoANewCluster(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	path := filepath.Join(directory, "all.backup")
	source := startFixture(t, devcluster.Options{Regions: processcluster.ThreeRegions})
	source.writeSample()
	largestValue := strings.Repeat("x", 1<<20)
	source.runRedis("SET", "{acme}largest", largestValue)
	source.expectFailure(`shard "missing"`, "backup", path, "--shard", "acme", "--shard", "missing")
	if entries, _ := os.ReadDir(directory); len(entries) > 0 {
		t.Fatalf("a failed backup left %v", entries)
	}
	source.expectOutput("Saved 3 shards", "backup", path)
	source.expectFailure("--overwrite", "backup", path)
	source.expectFailure("3 of 3 shards were not restored", "restore", path)
	source.Stop()

	f := startFixture(t, devcluster.Options{Regions: processcluster.ThreeRegions})
	f.expectFailure(`holds no shard "missing"`, "restore", path, "--shard", "missing")
	f.expectOutput("intact: 3 shards", "restore", path, "--check")
	if listing, err := f.runCommand("shard", "list"); listing != "" || err != nil {
		t.Fatalf("shards before the first valid restore = %q, %v, expected none", listing, err)
	}
	f.expectOutput("Restored 1 of 1", "restore", path, "--shard", "acme")
	f.expectOutput("Restored 2 of 3 shards. 1 were restored before", "restore", path)
	f.checkSample()
	f.expectReply(largestValue, "GET", "{acme}largest")
	f.expectOutput(`"../a b,\"é\"\n"`, "shard", "list")
}

func TestSalvageFromTheLastRegion(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "salvage.backup")
	source := startFixture(t, devcluster.Options{Regions: processcluster.ThreeRegions})
	source.writeSample()
	source.killRegion("frankfurt")
	source.runRedis("SET", "{acme}last", "value")
	source.killRegion("virginia")
	source.expectOutput("Saved 3 shards", "backup", path, "--salvage")
	source.Stop()

	f := startFixture(t, devcluster.Options{Regions: []string{"a", "b", "c"}})
	f.expectFailure(`unknown region "frankfurt"`, "restore", path)
	f.expectOutput("Restored 1 of 3", "restore", path, "--regions", "")
	f.expectReply("value", "GET", "{resident}key")
	f.expectReply("value", "GET", "{acme}last")
}

// listHolders returns the regions that report data of a shard, once all nodes answer.
func (f *fixture) listHolders(name string) (regions []string) {
	var copies adminapi.Copies
	testwait.Until(f.t, "all nodes answer", func() bool {
		f.decodeOutput(&copies, "shard", "copies", name)
		return len(copies.SilentNodes) == 0
	})
	for _, held := range copies.Copies {
		regions = append(regions, held.Region)
	}
	return regions
}

// waitForReplicaCount waits until all nodes together hold count replicas of user shards, and no copy.
func (f *fixture) waitForReplicaCount(count int) {
	testwait.Until(f.t, "all other replicas and copies are deleted", func() bool {
		remainingCount := count
		for _, node := range f.Nodes() {
			var stats adminapi.Stats
			if err := f.NewAdminClient(node).Get(f.t.Context(), "/v1/stats", &stats); err != nil || stats.RetainedBytes > 0 {
				return false
			}
			remainingCount -= stats.ReplicaCount
		}
		return remainingCount == 0
	})
}

// fiveRegions has five locations, so the catalog starts in the first three regions and then grows to five voters. It
// always survives the loss of d and e. Regions without a delay would count as one location or several, depending on the host's load.
var fiveRegions = devcluster.Options{Regions: []string{"a", "b", "c", "d", "e"}, RTTMillis: [][]float64{
	{0, 15, 15, 50, 50}, {15, 0, 15, 50, 50}, {15, 15, 0, 50, 50}, {50, 50, 50, 0, 15}, {50, 50, 50, 15, 0},
}}

func TestRestrictDropAndRecover(t *testing.T) {
	t.Parallel()
	f := startFixture(t, fiveRegions)
	f.runRedis("SET", "{acme}key", "old")
	f.expectFailure("at least 3", "shard", "restrict", "acme", "--regions", "a,b")
	f.expectOutput("c, d, e", "shard", "restrict", "acme", "--regions", "c,d,e", "--wait")
	if holders := f.listHolders("acme"); !slices.Equal(holders, []string{"c", "d", "e"}) {
		t.Fatalf("regions with data = %q, expected the allowed ones", holders)
	}

	f.expectFailure("nothing was changed", "shard", "drop", "acme")
	f.expectReply("old", "GET", "{acme}key")
	restart := f.killRegion("e")
	f.expectOutput("when they return: e-1", "shard", "drop", "acme", "--yes")
	f.expectReply("<nil>", "GET", "{acme}key")
	restart()
	f.waitForReplicaCount(0)

	f.runRedis("SET", "{acme}key", "new")
	if holders := f.listHolders("acme"); slices.Contains(holders, "a") || slices.Contains(holders, "b") {
		t.Fatalf("regions with data after a drop and a write = %q, expected only allowed ones", holders)
	}
	f.expectOutput("c, d, e", "shard", "create", "acme", "--regions", "c,d,e")
	f.expectFailure("needs no recovery", "shard", "recover", "acme", "--yes")
	testwait.Until(t, "every replica has the write", func() bool {
		var copies adminapi.Copies
		f.decodeOutput(&copies, "shard", "copies", "acme")
		return len(copies.Copies) == 3 && !slices.ContainsFunc(copies.Copies, func(held adminapi.Copy) bool { return held.SizeBytes == 0 })
	})
	restarts := []func(){f.killRegion("d"), f.killRegion("e")}
	testwait.Until(t, "the last lease has expired", func() bool {
		output, _ := f.runCommand("shard", "recover", "acme", "--dry-run")
		return strings.Contains(output, "MAY BE LOST")
	})
	f.expectFailure("nothing was changed", "shard", "recover", "acme")
	f.expectFailure("--regions", "shard", "recover", "acme", "--yes")
	f.expectOutput("Recovered", "shard", "recover", "acme", "--yes", "--regions", "a,b,c")
	f.expectReply("new", "GET", "{acme}key")
	for _, restart := range restarts {
		restart()
	}
	f.waitForReplicaCount(3)
	f.client = processcluster.NewRedisClient(t, f.Nodes()[4])
	f.expectReply("new", "GET", "{acme}key")
}
