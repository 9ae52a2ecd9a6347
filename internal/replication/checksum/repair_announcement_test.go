package checksum_test

import (
	"slices"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/node/services"
	"sunkv/internal/shard"
	"sunkv/internal/testing/virtualcluster"
)

func TestIntactCopyStaysWhileTheLiveVotersShareDamage(t *testing.T) {
	const logEntryCount = 8
	f := newFixture(t, virtualcluster.Options{Configure: func(config *services.Config) { config.MaxLogEntryCount = logEntryCount }})
	holder := f.outsider
	for _, node := range f.Nodes {
		if node != holder && !slices.Contains(f.voters, node) {
			f.outsider = node
		}
	}
	f.Change(f.id, func(leader *virtualcluster.Node, _ *shard.Config) error {
		return leader.Host.AddLearner(f.id, holder.Self)
	})
	f.RunFor(3 * time.Second)
	f.Change(f.id, func(leader *virtualcluster.Node, _ *shard.Config) error {
		return leader.Host.RemoveLearner(f.id, holder.ID())
	})
	f.RunFor(3 * time.Second)
	f.Kill(holder)
	f.replaceValue(f.voters[2], "modified", 0)
	f.runCheck("", adminapi.CheckRepaired)

	f.Kill(f.voters[2])
	for range 8 * logEntryCount {
		f.MustRun(f.voters[0], "SET", "{a}key", originalValue)
	}
	f.RunFor(3 * time.Second)
	f.copyWrongApply()
	f.Boot(holder)
	f.RunFor(70 * time.Second)
	if !holder.Staging.HasCopy(f.id) {
		t.Fatal("the intact copy is deleted while the only intact voter is down, expected it to stay")
	}

	f.replaceSecondVoter()
	f.RunFor(70 * time.Second)
	if !holder.Staging.HasCopy(f.id) {
		t.Error("the intact copy is deleted after the only intact voter was replaced, expected it to stay")
	}
}
