package demand

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"sunkv/internal/placement/demandcsv"
	"sunkv/internal/platform/peer"
	"sunkv/internal/testing/virtualtime"
	"sunkv/internal/topology"
)

// addNoonHints announces users in region b from 11:00 to 14:00.
func (f *fixture) addNoonHints(shardNames ...string) {
	hints := NewImport(fixtureTopology{fixture: f})
	for _, name := range shardNames {
		hints.AddHint(demandcsv.Hint{Shard: name, Region: "b", Start: virtualtime.WallOrigin.Add(11 * time.Hour), End: virtualtime.WallOrigin.Add(14 * time.Hour)})
	}
	f.distribute(hints)
}

func (f *fixture) expectHintCount(node topology.NodeID, expected int) {
	f.Helper()
	count := 0
	if r := f.services[node].records["acme"]; r != nil {
		count = len(r.Model.ListHints(virtualtime.WallOrigin))
	}
	if count != expected {
		f.Errorf("node %d has %d hints, expected %d", node, count, expected)
	}
}

func TestTransferredHintSurvivesCrashes(t *testing.T) {
	f := newFixture(t)
	f.addNoonHints("acme")
	f.owners["b"] = otherB
	f.services[ownerB].Reschedule()
	f.world.RunFor(time.Second)
	for _, node := range []topology.NodeID{ownerB, otherB} {
		f.engines[node] = f.engines[node].CrashClone(0)
		f.startNode(node)
	}
	f.expectHintCount(otherB, 1)
	f.expectHintCount(ownerB, 0)
}

func TestHintAddedDuringTransferReachesTheNewOwner(t *testing.T) {
	f := newFixture(t)
	f.addNoonHints("acme")
	f.owners["b"] = otherB
	f.services[ownerB].Reschedule()
	f.waitUntil("the model arrives", time.Second, func() bool { return len(f.services[otherB].records) > 0 })
	late := &ShardHints{Shard: []byte("acme"), Hints: []*ShardHints_Hint{{Start: virtualtime.WallOrigin.Unix(), End: virtualtime.WallOrigin.Add(time.Hour).Unix()}}}
	if err := f.services[ownerB].importHints(late, false, 0); err != nil {
		t.Fatal(err)
	}
	f.world.RunFor(time.Second)
	f.expectHintCount(otherB, 2)
}

func TestRemovalOfTheLastHintReachesTheLeader(t *testing.T) {
	f := newFixture(t)
	subscription, service := f.subscribe(nodeA), f.services[ownerB]
	f.addNoonHints("acme", "missing")
	f.waitUntil("the hint arrives", time.Second, func() bool { return expectsUsersAtNoon(subscription, "b") })
	f.world.SetBlocked(ownerB, nodeA, true)
	for _, name := range []string{"acme", "missing"} {
		service.serveHintQuery(peer.Message{Payload: peer.Marshal(&HintQuery{Shard: []byte(name), IsRemoval: true})}, func([]byte) {})
	}
	f.world.RunFor(20 * time.Second)
	f.world.UnblockAll()
	f.waitUntil("the forecast and the records are deleted", 15*time.Second, func() bool {
		return !expectsUsersAtNoon(subscription, "b") && len(service.records) == 0
	})
}

func TestHintIsReportedAfterAFailedSearchForTheLeader(t *testing.T) {
	f := newFixture(t)
	subscription, config := f.subscribe(nodeA), &f.services[ownerB].config
	clear(f.services[ownerB].leaders)
	resolveLeader := config.ResolveLeader
	config.ResolveLeader = func(_ string, done func(topology.NodeID, error)) { done(0, errors.New("the region is partitioned")) }
	f.addNoonHints("acme")
	f.world.RunFor(15 * time.Second)
	config.ResolveLeader = resolveLeader
	f.waitUntil("the hint arrives", 10*time.Second, func() bool { return expectsUsersAtNoon(subscription, "b") })
}

func TestHintListAndRescheduleRunInSteps(t *testing.T) {
	f := newFixture(t)
	names := make([]string, 5000)
	for index := range names {
		names[index] = fmt.Sprint("team-", index)
	}
	f.addNoonHints(names...)
	f.world.RunFor(time.Second)
	service, reply, stepCount := f.services[ownerB], new(HintReply), 0
	service.serveHintQuery(peer.Message{Payload: peer.Marshal(&HintQuery{MaxListedCount: 3})}, func(payload []byte) {
		if err := reply.UnmarshalVT(payload); err != nil {
			t.Error(err)
		}
	})
	f.waitUntil("the hints are listed", time.Second, func() bool { stepCount++; return reply.TotalCount > 0 })
	if stepCount < 5 || int(reply.TotalCount) != len(names) || len(reply.Hints) != 3 || string(reply.Hints[2].Shard) != "team-10" {
		t.Errorf("%d steps listed %v: expected at least 5 steps, and the first 3 of %d hints", stepCount, reply, len(names))
	}
	for _, r := range service.records {
		service.updates.Remove(r)
	}
	service.Reschedule()
	if service.updates.Len() > len(names)/4 {
		t.Errorf("one callback rescheduled %d of %d records", service.updates.Len(), len(names))
	}
	f.waitUntil("all records are rescheduled", time.Second, func() bool { return service.updates.Len() == len(names) })
}
