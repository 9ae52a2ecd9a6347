package services_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/node/services"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/shard"
	"sunkv/internal/storage/memstore"
	"sunkv/internal/testing/virtualcluster"
)

func TestRestartGateWaitsForShardsInCreation(t *testing.T) {
	const shardCount = 60
	c := &testCluster{t: t, Cluster: virtualcluster.Start(t, virtualcluster.Options{EnablePlanner: true})}
	// The catalog's first sweep of its creations has just passed.
	c.RunFor(11*time.Second - c.Now())
	creator, replaced := c.Node("mumbai"), c.Node("singapore")
	for index := range shardCount {
		c.After(time.Duration(index)*10*time.Millisecond, func() {
			// The creator starts no replica, as if each request had timed out.
			creator.Catalog.Create(fmt.Sprint(index), creator.Now().Add(3*time.Second), func(*shard.Config, error) {})
		})
	}
	c.RunFor(500 * time.Millisecond)
	c.restartOn(replaced, memstore.New())
	replaced.RestartGate.PollCause()
	c.waitForRestartGate(replaced)
	c.CutPower(c.Node("frankfurt"))
	c.RunFor(10 * time.Second)
	for index := range shardCount {
		c.MustRun(creator, "SET", fmt.Sprintf("{%d}key", index), "value")
	}
}

func TestStopCheckWaitsForShardInCreation(t *testing.T) {
	c := &testCluster{t: t, Cluster: virtualcluster.Start(t, virtualcluster.Options{})}
	creator := c.Node("frankfurt")
	creator.Catalog.Create("s", creator.Now().Add(3*time.Second), func(*shard.Config, error) {})
	c.CutPower(c.Node("virginia"))
	c.RunFor(2 * time.Second)
	c.expectRefusedStop("mumbai", `shard "s"`)
}

func TestNoStopIsAllowedWhileVoterMergesItsSpool(t *testing.T) {
	c := &testCluster{t: t, Cluster: virtualcluster.Start(t, virtualcluster.Options{
		Regions: []string{"tokyo", "singapore", "mumbai"}, Configure: func(config *services.Config) { config.MaxLogEntryCount = 20 },
	})}
	leader, lagging := c.Node("tokyo"), c.Node("mumbai")
	id := c.CreateShard(leader, "s")
	c.Kill(lagging)
	for index := range 200 {
		leader.Executor.Submit(c.NewRequest(leader, "SET", fmt.Sprint("{s}", index), "value"), func(kv.Response) {})
		c.RunFor(50 * time.Millisecond)
	}
	c.Boot(lagging)
	lagging.RestartGate.PollCause()
	c.WaitUntil("the voter installs its catch-up", time.Minute, func() bool { return lagging.Staging.IsInstalling(id) })
	lagging.StallQueue(eventloop.QueueBulk, 15*time.Second)
	c.RunFor(10 * time.Second)
	if !strings.Contains(lagging.RestartGate.PollCause(), "yet to apply") {
		t.Errorf("during the merge, the gate waits for %q, expected the merge", lagging.RestartGate.PollCause())
	}
	c.expectRefusedStop("singapore", "yet to apply")
	c.waitForRestartGate(lagging)
	if cause := c.checkStop(c.Node("singapore")); cause != "" {
		t.Errorf("after the merge, the stop check returned %q, expected no cause", cause)
	}
}

func TestNoStopIsAllowedWhileVoterHasAWorkBacklog(t *testing.T) {
	c := &testCluster{t: t, Cluster: virtualcluster.Start(t, virtualcluster.Options{
		Regions: []string{"tokyo", "singapore", "mumbai"}, Configure: func(config *services.Config) { config.MaxWorkWindowBytes = 4 << 20 },
	})}
	leader, lagging := c.Node("tokyo"), c.Node("mumbai")
	c.CreateShard(leader, "s")
	lagging.StallQueue(eventloop.QueueLongApply, 20*time.Second)
	for range 10 {
		c.MustRun(leader, "EVAL", "for i = 1, 1e5 do end return redis.call('INCR', KEYS[1])", "1", "{s}count")
	}
	lagging.RestartGate.PollCause()
	c.RunFor(10 * time.Second)
	if cause := lagging.RestartGate.PollCause(); !strings.Contains(cause, "yet to apply") {
		t.Errorf("with 10 unapplied scripts, the gate waits for %q, expected those", cause)
	}
	c.expectRefusedStop("singapore", "yet to apply")
	c.waitForRestartGate(lagging)
}
