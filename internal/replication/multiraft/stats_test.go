package multiraft_test

import (
	"slices"
	"testing"
	"time"

	"sunkv/internal/testing/virtualcluster"
)

func TestShardsWithDeletionsFollowRestartAndRemoval(t *testing.T) {
	c := virtualcluster.Start(t, virtualcluster.Options{})
	tokyo, oregon := c.Node("tokyo"), c.Node("oregon")
	id, otherID := c.CreateShard(tokyo, "acme"), c.CreateShard(tokyo, "other")
	waitForList := func(description string, isListed bool) {
		c.WaitUntil(description, time.Minute, func() bool {
			ids := oregon.Host.ListShardsWithDeletions()
			return slices.Contains(ids, id) == isListed && !slices.Contains(ids, otherID)
		})
	}
	c.MustRun(tokyo, "SET", "{acme}key", "value")
	c.MustRun(tokyo, "DEL", "{acme}key")
	waitForList("the deletion at a follower", true)
	c.Restart(oregon)
	waitForList("the deletion after a restart", true)
	c.ReplaceVoter(id, oregon, c.Node("frankfurt"))
	waitForList("the removal of the replica", false)
}
