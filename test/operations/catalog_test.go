package operations

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"sunkv/internal/adminapi"
	"sunkv/internal/testing/processcluster"
	"sunkv/internal/testing/testwait"
	"sunkv/internal/tools/devcluster"
)

func TestCatalogRecoveryAfterTwoOfThreeDisksAreLost(t *testing.T) {
	checkRecoveryOfTwoLostDisks(t, func(f *fixture) {
		f.expectOutput("Recovered 17 catalog shards", "catalog", "recover", "--yes")
		f.expectOutput("Recovered shard", "shard", "recover", "acme", "--yes")
	})
}

func TestOneCommandRecoversTheCatalogAndTheShards(t *testing.T) {
	checkRecoveryOfTwoLostDisks(t, func(f *fixture) {
		f.expectOutput(`"acme"`, "recover", "--dry-run")
		f.expectFailure("nothing was changed", "recover")
		f.expectOutput("Recovered 1 shard ", "recover", "--yes")
	})
}

func checkRecoveryOfTwoLostDisks(t *testing.T, runRecovery func(*fixture)) {
	t.Parallel()
	directory := t.TempDir()
	f := startFixture(t, devcluster.Options{Directory: directory, Regions: processcluster.ThreeRegions})
	f.runRedis("SET", "{dropped}key", "value")
	f.expectOutput("Dropped", "shard", "drop", "dropped", "--yes")
	f.expectOutput("needs no recovery", "catalog", "recover")
	testwait.Until(t, "every catalog shard has a leader", func() bool { return f.sumMetric("sunkv_catalog_leaders") == 17 })
	restarts := []func(){f.killRegion("frankfurt")}
	f.runRedis("SET", "{acme}key", "value")
	restarts = append(restarts, f.killRegion("virginia"))
	if output, _ := f.runCommand("status"); !strings.Contains(output, "catalog_no_quorum") || strings.Contains(output, "recover") {
		t.Fatalf("status = %q, expected the lost quorum, and no advice while a partition can explain it", output)
	}
	f.expectFailure("no node answers in frankfurt, virginia", "catalog", "recover", "--yes")
	for index, restart := range restarts {
		if err := os.RemoveAll(filepath.Join(directory, f.Nodes()[1+index].Name)); err != nil {
			t.Fatal(err)
		}
		restart()
	}
	testwait.Until(t, "both new nodes wait to join", func() bool {
		output, _ := f.runCommand("catalog", "recover", "--dry-run", "--json")
		var plan adminapi.CatalogPlan
		return json.Unmarshal([]byte(output), &plan) == nil && len(plan.JoiningNodes) == 2
	})
	testwait.Until(t, "the metrics show the lost quorum and the new nodes", func() bool {
		return f.sumMetric("sunkv_catalog_leaders") == 0 && f.sumMetric("sunkv_joining_nodes") >= 2
	})
	f.expectOutput("node_not_admitted", "status")
	testwait.Until(t, "status names the command", func() bool {
		output, _ := f.runCommand("status")
		return strings.Contains(output, "sunkv catalog recover")
	})
	runRecovery(f)
	f.client = processcluster.NewRedisClient(t, f.Nodes()[2])
	f.expectReply("value", "GET", "{acme}key")
	f.expectReply("<nil>", "GET", "{dropped}key")
	f.expectReply("1", "INCR", "{new}key")
	testwait.Until(t, "the cluster is healthy", func() bool {
		var status adminapi.Status
		f.decodeOutput(&status, "status")
		return processcluster.IsHealthy(status)
	})
}
