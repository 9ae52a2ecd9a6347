package operations

import (
	"bytes"
	"errors"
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

func (f *fixture) expectReserved(name string) {
	f.t.Helper()
	for _, words := range [][]any{{"GET", "{" + name + "}key"}, {"SET", "{" + name + "}key", "other"}} {
		if reply, err := f.client.Do(f.t.Context(), words...).Result(); err == nil || !strings.Contains(err.Error(), "not been restored") {
			f.t.Fatalf("%q = %v, %v, expected the refusal of a reserved name", words, reply, err)
		}
	}
}

func TestDamagedBackupRestoresItsOtherShards(t *testing.T) {
	t.Parallel()
	path, damagedPath := filepath.Join(t.TempDir(), "all.backup"), filepath.Join(t.TempDir(), "damaged.backup")
	f := startFixture(t, devcluster.Options{Regions: processcluster.ThreeRegions})
	names := []string{"first", "second", "third"}
	for _, name := range names {
		f.runRedis("SET", "{"+name+"}key", strings.ToUpper(name))
	}
	f.expectOutput("Saved 3 shards", "backup", path, "--parallel", "1")
	for _, name := range names {
		f.expectOutput("Dropped", "shard", "drop", name, "--yes")
	}
	content, err := os.ReadFile(path)
	if err := errors.Join(err, os.WriteFile(damagedPath, bytes.Replace(content, []byte("SECOND"), []byte("SECANT"), 1), 0o600)); err != nil {
		t.Fatal(err)
	}
	f.expectFailure(`shard "second": not a valid backup`, "restore", damagedPath, "--check")
	f.expectFailure(`1 of 3 shards were not restored; the first: shard "second"`, "restore", damagedPath)
	f.expectReply("FIRST", "GET", "{first}key")
	f.expectReply("THIRD", "GET", "{third}key")
	f.expectReserved("second")
	f.expectOutput(`not restored yet  "second"`, "shard", "list")
	testwait.Until(t, "only the damaged shard's name is counted as reserved", func() bool { return f.sumMetric("sunkv_reserved_names") == 1 })
	f.expectOutput("names_reserved", "status")
	f.expectOutput("", "restore", damagedPath, "--cancel")
	f.expectReply("<nil>", "GET", "{second}key")

	if err := os.WriteFile(damagedPath, content[:len(content)-1], 0o600); err != nil {
		t.Fatal(err)
	}
	f.expectFailure("it is truncated", "restore", damagedPath)
	f.expectReply("SECOND", "GET", "{second}key")
}

func TestBackupWithAnUnavailableShardSavesTheOthers(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "partial.backup")
	source := startFixture(t, fiveRegions)
	source.expectOutput("c, d, e", "shard", "create", "unavailable", "--regions", "c,d,e")
	source.runRedis("SET", "{saved}key", "value")
	source.killRegion("d")
	source.killRegion("e")
	testwait.Until(t, "the lease of the remaining voter has expired", func() bool { return source.client.Exists(t.Context(), "{unavailable}key").Err() != nil })
	if _, err := source.runCommand("backup", path); err == nil || !strings.HasSuffix(strings.TrimSpace(err.Error()), `lacks 1 shard; the first is "unavailable"`) {
		t.Fatalf("backup = %v, expected the unavailable shard as its only failure", err)
	}
	source.Stop()

	f := startFixture(t, devcluster.Options{Regions: processcluster.ThreeRegions})
	f.expectFailure(`shard "unavailable": the backup could not save it`, "restore", path)
	f.expectReply("value", "GET", "{saved}key")
	f.expectReserved("unavailable")
	f.expectOutput("Dropped", "shard", "drop", "unavailable", "--yes")
	f.expectReply("<nil>", "GET", "{unavailable}key")
}

// waitForFiveCatalogVoters waits until every node of fiveRegions votes in every system shard.
func (f *fixture) waitForFiveCatalogVoters() {
	for _, node := range f.Nodes() {
		testwait.Until(f.t, "node "+node.Name+" votes in all system shards", func() bool {
			var stats adminapi.Stats
			err := f.NewAdminClient(node).Get(f.t.Context(), "/v1/stats", &stats)
			return err == nil && slices.Equal(stats.Catalog.QuorumSizes, slices.Repeat([]int{3}, stats.Catalog.ShardCount))
		})
	}
}

func TestSalvageDoesNotReplaceAFileWithMoreShards(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "nightly.backup")
	f := startFixture(t, fiveRegions)
	f.expectOutput("c, d, e", "shard", "create", "unavailable", "--regions", "c,d,e")
	f.runRedis("SET", "{saved}key", "value")
	f.expectOutput("Saved 2 shards", "backup", path)
	f.waitForFiveCatalogVoters()
	for _, region := range []string{"c", "d", "e"} {
		f.killRegion(region)
	}
	f.expectFailure("lacks any shard of which no responding node holds data", "backup", path+".unlisted", "--salvage")
	f.expectFailure(`lacks 1 shard; the first is "unavailable"`, "backup", path, "--salvage", "--overwrite")
	f.expectOutput("intact: 2 shards", "restore", path, "--check")
}
