package protocol

import (
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/shard"
	"sunkv/internal/testing/virtualcluster"
)

// repeatCommand submits words at n in every interval, until the test ends.
func repeatCommand(c *virtualcluster.Cluster, n *node, interval time.Duration, done func(kv.Response), words ...string) {
	n.Executor.Submit(c.NewRequest(n, words...), done)
	c.After(interval, func() { repeatCommand(c, n, interval, done, words...) })
}

// A cache erases itself instead of acknowledging such an entry, and its next read asks for another subscription.
func TestEntryThatErasesBusyCachesCommits(t *testing.T) {
	for name, modify := range map[string]func(*shard.Config){
		"drop": func(config *shard.Config) { config.Settings.Phase = shard.Phase_PHASE_DROPPED },
		"restriction": func(config *shard.Config) {
			for _, member := range config.Members {
				config.Settings.AllowedRegions = append(config.Settings.AllowedRegions, member.Region)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := virtualcluster.Start(t, virtualcluster.Options{})
			leader := c.Nodes[0]
			id := c.CreateShard(leader, "s")
			admitAllCaches(c.Nodes)
			for _, n := range c.Nodes {
				if status, _ := leader.Host.Status(id); status.Config.FindNode(n.ID()) == nil {
					repeatCommand(c, n, 10*time.Millisecond, func(kv.Response) {}, "GET", "{s}key")
				}
			}
			c.RunFor(3 * time.Second)
			if caches := leader.Host.Caches.ListCaches(id); len(caches) != 3 {
				t.Fatalf("the leader lists the caches %+v, expected 3", caches)
			}
			before, _ := leader.Host.Status(id)
			next := before.Config.CloneVT()
			if next.Settings == nil {
				next.Settings = &shard.Settings{}
			}
			modify(next)
			if err := leader.Host.UpdateSettings(id, next.Settings); err != nil {
				t.Fatal(err)
			}
			c.WaitUntil("the leader has applied the settings", time.Second, func() bool {
				after, _ := leader.Host.Inspect(id)
				return after.AppliedIndex > before.AppliedIndex
			})
		})
	}
}
