package services_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/storage/memstore"
	"sunkv/internal/testing/knownbug"
	"sunkv/internal/testing/virtualcluster"
)

// All nodes lose power during a first write. Two of its voters then return with empty disks.
func TestNameIsUsableAfterNewShardLosesTwoDisks(t *testing.T) {
	c := virtualcluster.Start(t, virtualcluster.Options{NodesPerRegion: 2, EnablePlanner: true})
	creator := c.Node("frankfurt")
	creator.Executor.Submit(c.NewRequest(creator, "SET", "{s}key", "value"), func(kv.Response) {})
	var voters []*virtualcluster.Node
	c.WaitUntil("the first replica exists", time.Minute, func() bool {
		for _, node := range c.Nodes {
			if id, isFound := node.Host.FindShard("s"); isFound {
				status, _ := node.Host.Status(id)
				otherVoterIDs := status.Config.ListVoterNodes(node.ID())
				voters = slices.DeleteFunc(slices.Clone(c.Nodes), func(other *virtualcluster.Node) bool { return !slices.Contains(otherVoterIDs, other.ID()) })
			}
		}
		return voters != nil
	})
	c.Restart(c.Nodes...)
	for _, voter := range voters {
		c.RunFor(3 * time.Second)
		c.CutPower(voter)
		voter.Engine = memstore.New()
		c.Boot(voter)
	}
	c.RunFor(time.Minute)
	knownbug.ExpectFailure(t, "journal/bugs/recovery/new_shard_loses_two_disks.md", `no reachable leader`, func() error {
		_, err := c.Run(creator, "SET", "{s}key", "value")
		if err != nil && strings.Contains(err.Error(), "the catalog is unavailable") {
			t.Skipf("the erased disks also held a quorum of the catalog: %v", err)
		}
		return err
	})
}
