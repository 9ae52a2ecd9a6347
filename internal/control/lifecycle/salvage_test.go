package lifecycle_test

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/operation"
	"sunkv/internal/node/services"
	"sunkv/internal/replication/staging"
	"sunkv/internal/shard"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/version"
)

func TestSalvageUnderWritesIsOneState(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{LinkMbitS: 10, Settings: `{"link_mbit_s": 10}`})
	f.CreateShard(f.Node("tokyo"), "s")
	f.fillShard("tokyo", "s", 1_000_000)
	writeCount := 0
	stop := f.repeatCommand(f.Node("tokyo"), func() []string {
		value := strconv.Itoa(writeCount)
		return []string{"MSET", "{s}a", value, "{s}b", value, "{s}y", value, "{s}z", value}
	}, func(time.Duration) { writeCount++ })
	f.RunFor(time.Second)
	countAtStart := writeCount
	file := f.writeBackup(f.newOperator("virginia").Salvage("s"))
	stop()
	if writeCount < countAtStart+10 {
		t.Fatalf("only %d writes overlapped the salvage", writeCount-countAtStart)
	}
	f = newFixture(t, virtualcluster.Options{Seed: 2})
	_, err := restoreBackup(f.newOperator("mumbai"), file)
	f.requireSuccess(err)
	f.expectReply("mumbai", "*3\r\n"+strings.Repeat(f.runUntilServed("mumbai", "GET", "{s}a"), 3), "MGET", "{s}b", "{s}y", "{s}z")
}

func TestSalvageWithoutTheCatalogFindsTheSourceOfAnUnfinishedRecovery(t *testing.T) {
	// singapore holds a replica of the unfinished successor.
	for _, survivors := range [][]string{{"virginia"}, {"virginia", "singapore"}} {
		f := newFixture(t, virtualcluster.Options{})
		f.createOutlyingShard("s")
		f.fillShard("frankfurt", "s", 500_000)
		f.RunFor(2 * time.Second)
		f.crashOutlyingVoters()
		plan, err := f.newOperator("tokyo").PlanRecovery("s", "")
		f.requireSuccess(err)
		_, err = f.newInterruptedOperator("singapore", func() bool {
			successor, _ := f.Node("singapore").Host.FindShard("s")
			status, _ := f.Node("singapore").Host.Status(successor)
			return status.UserBytes > 0
		}).Recover(adminapi.Recover{Name: "s", ID: plan.ID, SourceNode: plan.Source.Node, Regions: []string{"oregon", "singapore", "tokyo"}})
		f.requireError(err, errInterrupted, "")
		for _, node := range f.Nodes {
			if !slices.Contains(survivors, node.Self.Region) {
				node.Crash()
			}
		}
		f.RunFor(10 * time.Second)
		operator := f.newOperator("virginia")
		held, err := operator.ListHeldNames()
		f.requireSuccess(err)
		if !slices.Equal(held.Names, []string{"s"}) || held.IsExhaustive {
			t.Fatalf("held shards = %+v, expected shard s in a list that is not exhaustive", held)
		}
		file := f.writeBackup(operator.Salvage("s"))
		f = newFixture(t, virtualcluster.Options{Seed: 2})
		_, err = restoreBackup(f.newOperator("oregon"), file)
		f.requireSuccess(err)
		f.expectReply("tokyo", ":2\r\n", "EXISTS", "{s}seed", "{s}filler:499")
	}
}

func TestSalvageOmitsADroppedShard(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	f.CreateShard(f.Node("tokyo"), "s")
	_, err := f.newOperator("tokyo").Drop(adminapi.Drop{Name: "s"})
	f.requireSuccess(err)
	_, err = f.newOperator("tokyo").Salvage("s")
	f.requireError(err, operation.ErrNotFound, `"s"`)
}

func TestSalvageSavesAShardThatTheCatalogLacks(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	node := f.Node("tokyo")
	status, _ := node.Host.Status(f.CreateShard(node, "s"))
	node.Catalog.Drop(status.Config, node.Now().Add(time.Minute), f.requireSuccess)
	f.RunFor(2 * time.Second)
	_, err := f.newOperator("tokyo").PlanRecovery("s", "")
	f.requireError(err, operation.ErrNotFound, `"s"`)
	if file := f.writeBackup(f.newOperator("tokyo").Salvage("s")); !strings.Contains(string(file), "seed") {
		t.Fatalf("salvage = %q, expected the shard's key in it", file)
	}
}

func TestSalvageFromALaggingVoterHasTheCurrentRegions(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	f.createOutlyingShard("s")
	f.Kill(f.Node("virginia"))
	allowed := []string{"frankfurt", "mumbai", "virginia"}
	f.requireSuccess(f.newOperator("tokyo").Restrict(adminapi.Residency{Name: "s", Regions: allowed}))
	f.RunFor(5 * time.Second)
	f.crashOutlyingVoters()
	f.Boot(f.Node("virginia"))
	f.RunFor(5 * time.Second)
	download, err := f.newOperator("tokyo").Salvage("s")
	f.requireSuccess(err)
	defer download.Close()
	if regions := download.Header().AllowedRegions; !slices.Equal(regions, allowed) {
		t.Fatalf("the salvage has the allowed regions %q, expected %q", regions, allowed)
	}
}

// leaveOnly boots stale, and crashes all other nodes but survivors, which takes the catalog's quorum.
func (f *fixture) leaveOnly(stale string, survivors ...string) {
	for _, node := range f.Nodes {
		if !slices.Contains(survivors, node.Self.Region) {
			node.Crash()
		}
	}
	f.RunFor(5 * time.Second)
	f.Boot(f.Node(stale))
	f.RunFor(10 * time.Second)
}

func TestSalvageWithoutTheCatalogUsesTheNoticesOfOtherNodes(t *testing.T) {
	allowed := []string{"frankfurt", "mumbai", "virginia"}
	for _, isDrop := range []bool{false, true} {
		f := newFixture(t, virtualcluster.Options{})
		f.createOutlyingShard("s")
		f.Kill(f.Node("virginia"))
		f.requireSuccess(f.newOperator("tokyo").Restrict(adminapi.Residency{Name: "s", Regions: allowed}))
		if isDrop {
			_, err := f.newOperator("tokyo").Drop(adminapi.Drop{Name: "s"})
			f.requireSuccess(err)
		}
		f.RunFor(5 * time.Second)
		f.leaveOnly("virginia", "tokyo")
		download, err := f.newOperator("virginia").Salvage("s")
		if isDrop {
			f.requireError(err, operation.ErrNotFound, "was dropped")
			continue
		}
		f.requireSuccess(err)
		if regions := download.Header().AllowedRegions; !slices.Equal(regions, allowed) {
			t.Errorf("the salvage has the allowed regions %q, expected %q", regions, allowed)
		}
		download.Close()
	}
}

func TestSalvageOfACopyWithoutTheCatalogHasItsRegions(t *testing.T) {
	allowed := []string{"frankfurt", "mumbai", "oregon", "virginia"}
	for _, isStaged := range []bool{false, true} {
		f := newFixture(t, virtualcluster.Options{Settings: `{"retained_share": 100}`})
		id, holder := f.createOutlyingShard("s"), f.Node("oregon")
		// A change of the settings stands for a creation with regions, which has no notice either.
		f.Change(id, func(leader *virtualcluster.Node, config *shard.Config) error {
			return leader.Host.UpdateSettings(id, &shard.Settings{AllowedRegions: allowed})
		})
		if f.RunFor(time.Second); isStaged {
			status, _ := f.FindLeader(id).Host.Status(id)
			_, err := holder.Staging.Stage(staging.Request{Config: status.Config})
			f.requireSuccess(err)
		} else {
			f.createRetainedCopy(id, holder)
		}
		f.RunFor(5 * time.Second)
		f.leaveOnly("oregon")
		download, err := f.newOperator("oregon").Salvage("s")
		f.requireSuccess(err)
		if regions := download.Header().AllowedRegions; !slices.Equal(regions, allowed) {
			t.Errorf("the salvage of the copy (staged: %t) has the allowed regions %q, expected %q", isStaged, regions, allowed)
		}
		download.Close()
	}
}

func TestSalvageOfACopyWithUnknownRegionsIsRestoredOnlyWithRegions(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{Settings: `{"retained_share": 100}`, Configure: func(config *services.Config) {
		config.Versions = version.NewGate(version.Range{Min: version.Initial, Max: version.Initial})
	}})
	id := f.createOutlyingShard("s")
	f.ReplaceVoter(id, f.Node("virginia"), f.Node("oregon"))
	f.RunFor(2 * time.Second)
	f.leaveOnly("virginia")
	file := f.writeBackup(f.newOperator("virginia").Salvage("s"))
	f = newFixture(t, virtualcluster.Options{Seed: 2})
	_, err := restoreBackup(f.newOperator("tokyo"), file)
	f.requireError(err, operation.ErrInvalid, "--regions")
	_, err = restoreWith(f.newOperator("tokyo"), file, adminapi.RestoreOptions{As: "copy"})
	f.requireError(err, operation.ErrInvalid, "--regions")
	_, err = restoreWith(f.newOperator("tokyo"), file, adminapi.RestoreOptions{Regions: []string{}})
	f.requireSuccess(err)
	f.expectReply("tokyo", ":1\r\n", "EXISTS", "{s}seed")
}
