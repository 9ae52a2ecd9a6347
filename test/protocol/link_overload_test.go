package protocol

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/shard"
	"sunkv/internal/testing/virtualcluster"
)

// startSlowLinks returns a cluster whose links have mbitS, which link_mbit_s states.
func startSlowLinks(t *testing.T, mbitS float64) *virtualcluster.Cluster {
	t.Parallel()
	return virtualcluster.Start(t, virtualcluster.Options{Seed: *seedOffset, LinkMbitS: mbitS, Settings: fmt.Sprintf(`{"link_mbit_s": %v}`, mbitS)})
}

// generateValue returns bytes that do not compress.
func generateValue(c *virtualcluster.Cluster, byteCount int) string {
	value := make([]byte, byteCount)
	_, _ = rand.NewChaCha8([32]byte(fmt.Appendf(nil, "%032d", c.Rand().Uint64()))).Read(value)
	return string(value)
}

// startLoad submits a command at client after each interval, whatever the responses.
func startLoad(c *virtualcluster.Cluster, client *node, interval time.Duration, words ...string) {
	client.Executor.Submit(c.NewRequest(client, words...), func(kv.Response) {})
	c.After(interval, func() { startLoad(c, client, interval, words...) })
}

func TestBacklogOfNewLearnerDoesNotFillTheLink(t *testing.T) {
	c := startSlowLinks(t, 10)
	leader, learner := c.Node("tokyo"), c.Node("frankfurt")
	id := c.CreateShard(leader, "moved")
	for index := range 60 {
		c.MustRun(leader, "SET", fmt.Sprint("{moved}", index), generateValue(c, 100_000))
	}
	startLoad(c, leader, 20*time.Millisecond, "SET", "{moved}key", generateValue(c, 10_000))
	c.Change(id, func(leader *node, _ *shard.Config) error { return leader.Host.AddLearner(id, learner.Self) })
	var maxBacklog time.Duration
	c.WaitUntil("the learner is caught up", time.Minute, func() bool {
		maxBacklog = max(maxBacklog, c.LinkBacklog("tokyo", "frankfurt"))
		return leader.Host.Progress(id, learner.ID()).IsCaughtUp
	})
	if maxBacklog > 500*time.Millisecond {
		t.Errorf("the link's backlog reached %v, expected at most 500ms", maxBacklog)
	}
}
