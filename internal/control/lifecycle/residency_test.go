package lifecycle_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/operation"
	"sunkv/internal/kv"
	"sunkv/internal/placement/controller"
	"sunkv/internal/shard"
	"sunkv/internal/testing/virtualcluster"
)

var (
	asianRegions   = []string{"mumbai", "singapore", "tokyo"}
	westernRegions = []string{"frankfurt", "oregon", "virginia"}
)

// runWithin advances time by duration, and fails if a region outside allowed holds data of id meanwhile.
func (f *fixture) runWithin(duration time.Duration, id shard.ID, allowed []string, act func()) {
	f.t.Helper()
	for range duration / time.Second {
		act()
		f.RunFor(time.Second)
		if holders := f.listHolders(id); slices.ContainsFunc(holders, func(region string) bool { return !slices.Contains(allowed, region) }) {
			f.t.Fatalf("regions with data = %q, expected only %q", holders, allowed)
		}
	}
}

func TestBadResidencyIsRefused(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{EnablePlanner: true})
	operator := f.newOperator("tokyo")
	f.requireError(operator.Create(adminapi.Residency{Name: "s", Regions: []string{"tokyo", "mumbai", "tokyo"}}), operation.ErrInvalid, "at least 3")
	f.requireError(operator.Create(adminapi.Residency{Name: "s", Regions: []string{"tokyo", "mumbai", "paris"}}), operation.ErrInvalid, `"paris"`)
	f.requireError(operator.Restrict(adminapi.Residency{Name: "}cluster", Regions: asianRegions}), operation.ErrInvalid, "shard name")
	f.requireError(operator.Restrict(adminapi.Residency{Name: "s", Regions: asianRegions}), operation.ErrNotFound, `"s"`)
	f.CreateShard(f.Node("tokyo"), "s")
	f.requireError(operator.Create(adminapi.Residency{Name: "s", Regions: asianRegions}), operation.ErrConflict, "exists")
	f.Node("tokyo").Placement.SetPin("s", &controller.Pin{LeaderRegion: "tokyo"}, f.requireSuccess)
	f.RunFor(3 * time.Second)
	f.requireError(operator.Restrict(adminapi.Residency{Name: "s", Regions: westernRegions}), operation.ErrConflict, "unpin it first")
}

func TestDemandAndRepairStayWithinTheRegionsOfCreation(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{EnablePlanner: true, Settings: `{"repair_after_seconds": 5, "region_repair_after_seconds": 10}`})
	f.requireSuccess(f.newOperator("virginia").Create(adminapi.Residency{Name: "s", Regions: asianRegions}))
	id := f.findShard("tokyo", "s")
	useFromVirginia := func() {
		for range 5 {
			f.runUntilServed("virginia", "GET", "{s}key")
		}
		f.runUntilServed("virginia", "INCR", "{s}count")
	}
	f.runWithin(20*time.Second, id, asianRegions, useFromVirginia)
	f.Node("mumbai").Crash()
	f.runWithin(40*time.Second, id, asianRegions, func() {})
	f.requireSuccess(f.newOperator("virginia").Restrict(adminapi.Residency{Name: "s", Regions: append([]string{"oregon"}, asianRegions...)}))
	f.waitForHolders(id, "mumbai", "oregon", "singapore", "tokyo")
}

func TestRestrictionMovesEveryVoterUnderEachPolicy(t *testing.T) {
	for _, policy := range []string{"predictive", "reactive", "static", "static-readers"} {
		t.Run(policy, func(t *testing.T) {
			f := newFixture(t, virtualcluster.Options{EnablePlanner: true, Settings: `{"retained_share": 100, "policy": "` + policy + `"}`})
			id := f.CreateShard(f.Node("singapore"), "s")
			f.waitForHolders(id, asianRegions...)
			f.requireSuccess(f.newOperator("tokyo").Restrict(adminapi.Residency{Name: "s", Regions: westernRegions}))
			f.waitForHolders(id, westernRegions...)
			f.expectReply("singapore", formatBulk("seed"), "GET", "{s}seed")
			var description adminapi.Shard
			f.Node("tokyo").Placement.DescribeShard("s", func(result adminapi.Shard, err error) { description = result })
			f.RunFor(5 * time.Second)
			if !slices.Equal(description.AllowedRegions, westernRegions) || !slices.Equal(description.VoterRegions, westernRegions) {
				t.Fatalf("description = %+v, expected %q as allowed regions and voters", description, westernRegions)
			}
		})
	}
}

// The voter in frankfurt returns with settings that still allow its region, and would keep a retained copy.
func TestRestrictionReachesNodesThatWereDown(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{Settings: `{"retained_share": 100}`})
	id := f.createSpreadShard("s")
	absent := []*virtualcluster.Node{f.Node("frankfurt"), f.Node("oregon")}
	for _, node := range absent {
		node.Crash()
	}
	f.RunFor(5 * time.Second)
	f.requireSuccess(f.newOperator("tokyo").Restrict(adminapi.Residency{Name: "s", Regions: asianRegions}))
	f.ReplaceVoter(id, f.Node("frankfurt"), f.Node("mumbai"))
	for _, node := range absent {
		f.Restart(node)
	}
	f.waitForHolders(id, asianRegions...)
}

func TestSuccessorOfADroppedShardKeepsItsRegions(t *testing.T) {
	allowed := []string{"frankfurt", "mumbai", "virginia"}
	recreations := map[string]func(f *fixture, file []byte) error{
		"write":  func(f *fixture, _ []byte) error { f.runUntilServed("tokyo", "SET", "{s}key", "new"); return nil },
		"create": func(f *fixture, _ []byte) error { return f.newOperator("tokyo").Create(adminapi.Residency{Name: "s"}) },
		"restore of an unrestricted backup": func(f *fixture, file []byte) error {
			f.requireSuccess(f.newOperator("tokyo").SetReserved(adminapi.Reservation{Names: []string{"s"}, IsReserved: true}))
			_, err := restoreBackup(f.newOperator("tokyo"), file)
			return err
		},
	}
	for name, recreate := range recreations {
		for _, isForced := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", forced ", isForced), func(t *testing.T) {
				f := newFixture(t, virtualcluster.Options{})
				operator := f.newOperator("tokyo")
				f.createOutlyingShard("s")
				file := f.writeBackup(operator.Backup("s"))
				f.requireSuccess(operator.Restrict(adminapi.Residency{Name: "s", Regions: allowed}))
				if isForced {
					f.RunFor(time.Second)
					f.crashOutlyingVoters()
				}
				_, err := operator.Drop(adminapi.Drop{Name: "s", IsForced: isForced})
				f.requireSuccess(err)
				if isForced {
					f.Restart(f.Node("frankfurt"), f.Node("mumbai"))
					f.RunFor(10 * time.Second)
				}
				f.requireSuccess(recreate(f, file))
				f.waitForHolders(f.findShard("mumbai", "s"), allowed...)
			})
		}
	}
}

func TestCreationNamesInheritedRegionsThatWereRemoved(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{EnablePlanner: true})
	operator, tokyo := f.newOperator("tokyo"), f.Node("tokyo")
	f.requireSuccess(operator.Create(adminapi.Residency{Name: "s", Regions: []string{"tokyo", "singapore", "mumbai"}}))
	f.dropShard("tokyo", "s")
	tokyo.RemoveNode("mumbai-1", f.requireSuccess)
	f.WaitUntil("mumbai is removed", waitTimeout, func() bool { return len(tokyo.Topology.Regions()) == 5 })
	f.requireError(operator.Create(adminapi.Residency{Name: "s"}), kv.ErrUnavailable, "sunkv shard create --regions")
	f.requireSuccess(operator.Create(adminapi.Residency{Name: "s", Regions: catalogRegions}))
	f.expectReply("tokyo", ":1\r\n", "INCR", "{s}count")
}

func TestRestrictionOfTwoVotersLeavesNoArchiveOnTheStoppedOne(t *testing.T) {
	for _, stoppedRegion := range []string{"tokyo", "mumbai"} {
		t.Run(stoppedRegion, func(t *testing.T) {
			f := newFixture(t, virtualcluster.Options{EnablePlanner: true})
			id, stopped := f.CreateShard(f.Node("singapore"), "s"), f.Node(stoppedRegion)
			f.waitForHolders(id, asianRegions...)
			stopped.Crash()
			f.RunFor(8 * time.Second)
			listPresumedCopies := func() []adminapi.Copy {
				copies, err := f.newOperator("singapore").ListCopies("s")
				f.requireSuccess(err)
				return copies.PresumedCopies
			}
			if presumed := listPresumedCopies(); len(presumed) != 1 || presumed[0].Kind != adminapi.CopyKindReplica {
				t.Errorf("PresumedCopies = %+v before the restriction, expected the replica of the stopped voter", presumed)
			}
			allowed := []string{"frankfurt", "singapore", "virginia"}
			f.requireSuccess(f.newOperator("singapore").Restrict(adminapi.Residency{Name: "s", Regions: allowed}))
			f.RunFor(30 * time.Second)
			if presumed := listPresumedCopies(); len(presumed) > 0 {
				t.Errorf("PresumedCopies = %+v after the restriction, expected none", presumed)
			}
			f.Restart(stopped)
			f.waitForHolders(id, allowed...)
			if archives := stopped.Staging.ListArchives(); len(archives) > 0 {
				t.Errorf("the returned node has the archives %v, expected none", archives)
			}
		})
	}
}
