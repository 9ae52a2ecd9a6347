package multiraft_test

import (
	"testing"
	"time"

	"sunkv/internal/shard"
	"sunkv/internal/testing/virtualcluster"
)

func TestCandidateRefusesGrowthAtTheSizeLimit(t *testing.T) {
	c := virtualcluster.Start(t, virtualcluster.Options{Settings: `{"max_shard_mib": 1}`})
	leader, successor := c.Node("tokyo"), c.Node("singapore")
	id := c.CreateShard(leader, "a")
	c.MustRun(leader, "SETRANGE", "{a}large", "1200000", "x")
	c.RunFor(3 * time.Second)
	if err := leader.Host.TransferLeader(id, successor.ID()); err != nil {
		t.Fatal(err)
	}
	payload, outcomeCounts := c.NewRequest(successor, "SET", "{a}added", "value").Payload, map[shard.Outcome]int{}
	for range 200 {
		successor.Host.Propose(id, &shard.Write{Payload: payload}, func(outcome shard.Outcome, _ []byte) { outcomeCounts[outcome]++ })
		c.RunFor(5 * time.Millisecond)
	}
	c.RunFor(time.Second)
	if c.FindLeader(id) != successor || outcomeCounts[shard.OutcomeDone] > 0 || outcomeCounts[shard.OutcomeShardFull] == 0 {
		t.Errorf("the writes during a handoff have the outcomes %v, expected only redirects and OutcomeShardFull", outcomeCounts)
	}
}
