package blackbox

import (
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
)

// waitForRepair waits until every shard has three voters in surviving regions, and reports whether that happened.
func (f *faultInjector) waitForRepair() bool {
	start := f.now()
	err := waitUntil(f.checkRepair)
	if err != nil {
		f.t.Errorf("%.1f: no repair within %v: %v", f.now().Seconds(), recoveryTimeout, err)
	}
	f.logf("repaired after %.1f s", (f.now() - start).Seconds())
	return err == nil
}

func (f *faultInjector) checkRepair() error {
	n := choose(f.random, f.listLiveNodes())
	var status struct {
		Healthy  bool
		Warnings []struct{ Code, Message string }
	}
	if err := f.queryAdmin(n, &status, "status"); err != nil {
		return err
	}
	destroyedRegion, _ := f.destroyedRegion.Load().(string)
	for _, warning := range status.Warnings {
		if warning.Code == "disk_filling" {
			continue // The host's disk holds other data too.
		}
		if destroyedRegion == "" || warning.Code != "node_lost" && warning.Code != "pin_blocked" || !strings.Contains(warning.Message, destroyedRegion) {
			return fmt.Errorf("status of %s: %v", n.Name, status.Warnings)
		}
	}
	var queries errgroup.Group
	queries.SetLimit(16)
	for _, name := range f.listLongLivedShards() {
		queries.Go(func() error { return f.checkVoters(n, name, destroyedRegion) })
	}
	return queries.Wait()
}

// listLongLivedShards omits the shards of raceToCreateShard, whose repair must not depend on a query.
func (f *faultInjector) listLongLivedShards() []string {
	names := []string{"}cluster"}
	for _, number := range []int{0, 1, 2, 3, 10, 11, 12, 13, 20, 21, 22, 23, 40, 41, 42, 43} {
		names = append(names, fmt.Sprint("}catalog-", number))
	}
	for index := range idleShardCount {
		names = append(names, fmt.Sprint("idle", index))
	}
	for _, w := range f.workloads {
		names = append(names, w.name)
	}
	return names
}

func (f *faultInjector) checkVoters(n *node, name, destroyedRegion string) error {
	var shard struct {
		VoterRegions   []string `json:"voter_regions"`
		LostVoterNodes []string `json:"lost_voter_nodes"`
	}
	err := f.queryAdmin(n, &shard, "shard", "show", name)
	switch {
	case err != nil && strings.Contains(err.Error(), "shard does not exist") && !strings.HasPrefix(name, "}"):
		return nil
	case err != nil:
		return err
	case len(shard.VoterRegions) < 3 || len(shard.LostVoterNodes) > 0 || slices.Contains(shard.VoterRegions, destroyedRegion):
		return fmt.Errorf("shard %s has voters %+v", name, shard)
	}
	return nil
}

// compareReplicas runs `shard check`, whose log lines findCrashes reports if it had to repair a replica.
func (f *faultInjector) compareReplicas() error {
	var checks errgroup.Group
	for _, w := range f.workloads {
		n := choose(f.random, f.listLiveNodes())
		checks.Go(func() error {
			return waitUntil(func() error { _, err := f.runAdminCommand(n, "shard", "check", w.name); return err })
		})
	}
	return checks.Wait()
}
