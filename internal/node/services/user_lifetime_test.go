package services_test

import (
	"testing"
	"time"

	"sunkv/internal/control/membership"
	"sunkv/internal/shard"
	"sunkv/internal/testing/virtualcluster"
)

func TestUsersExpireOnlyWithoutMostRegionsAndTheCatalog(t *testing.T) {
	for _, sideCount := range []int{1, 2, 3} {
		c := &testCluster{t: t, Cluster: virtualcluster.Start(t, virtualcluster.Options{EnablePlanner: true})}
		c.waitForSystemVoters(shard.SystemVoterCount)
		c.expectSuccess(func(done func(error)) {
			c.Nodes[0].Membership.UpdateUsers(func(rulesByName map[string]string) error { rulesByName["app"] = "on"; return nil }, done)
		})
		countOutdated := func(duration time.Duration) (count int) {
			c.RunFor(duration)
			for _, node := range c.Nodes {
				if node.Membership.AreUsersOutdated() {
					count++
				}
			}
			return count
		}
		c.RunFor(time.Minute)
		c.partition(c.Nodes[:sideCount]...)
		if count := countOutdated(membership.UserLifetime - time.Second); count != 0 {
			t.Errorf("%d nodes refuse their users before UserLifetime, expected none", count)
		}
		// One half of an even split has the catalog's quorum.
		if count := countOutdated(10 * time.Second); count != sideCount {
			t.Errorf("%d nodes refuse their users, expected the %d that are cut off", count, sideCount)
		}
		if c.UnblockAll(); countOutdated(10*time.Second) != 0 {
			t.Errorf("a node still refuses its users after the partition of %d nodes, expected none", sideCount)
		}
	}
}
