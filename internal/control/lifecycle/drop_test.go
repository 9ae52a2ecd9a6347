package lifecycle_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/operation"
	"sunkv/internal/kv"
	"sunkv/internal/node/services"
	"sunkv/internal/platform/diskspace"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/tools/netemu"
	"sunkv/internal/topology"
)

func TestDropDeletesEveryCopyAndFreesTheName(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{Settings: `{"retained_share": 100}`})
	id := f.createSpreadShard("s")
	for _, region := range netemu.DefaultRegions {
		f.expectReply(region, formatBulk("seed"), "GET", "{s}seed")
	}
	_, err := f.newOperator("mumbai").Drop(adminapi.Drop{Name: "s", ID: "0000000000000001"})
	f.requireError(err, operation.ErrConflict, "has the id")
	_, err = f.newOperator("mumbai").Drop(adminapi.Drop{Name: "s", ID: id.FormatHex()})
	f.requireSuccess(err)
	if holders := f.listHolders(id); len(holders) > 0 {
		t.Fatalf("%q hold data when the drop returns", holders)
	}
	if reply := f.MustRun(f.Node("virginia"), "GET", "{s}seed"); reply != nilReply {
		t.Fatalf("a read through a stale route = %q, expected no value", reply)
	}
	_, err = f.newOperator("mumbai").Drop(adminapi.Drop{Name: "s"})
	f.requireError(err, operation.ErrNotFound, `"s"`)
	f.MustRun(f.Node("frankfurt"), "SET", "{s}new", "value")
	if f.findShard("frankfurt", "s") == id {
		t.Fatal("the new shard has the id of the dropped one")
	}
	for _, region := range netemu.DefaultRegions {
		f.expectReply(region, "*2\r\n"+nilReply+formatBulk("value"), "MGET", "{s}seed", "{s}new")
	}
}

func TestDropReachesNodesThatWereAway(t *testing.T) {
	for _, isRestart := range []bool{true, false} {
		t.Run(fmt.Sprint("restart=", isRestart), func(t *testing.T) {
			f := newFixture(t, virtualcluster.Options{Settings: `{"retained_share": 100}`})
			id := f.createSpreadShard("s")
			f.SetReaders(id, f.Node("frankfurt"))
			absent := []*virtualcluster.Node{f.Node("frankfurt"), f.Node("oregon")}
			for _, node := range absent {
				node.Pause()
			}
			result, err := f.newOperator("mumbai").Drop(adminapi.Drop{Name: "s"})
			f.requireSuccess(err)
			if !slices.Equal(result.SilentNodes, []string{"frankfurt-1", "oregon-1"}) {
				t.Fatalf("silent nodes = %q, expected the paused ones", result.SilentNodes)
			}
			f.runUntilServed("mumbai", "SET", "{s}new", "value")
			for _, node := range absent {
				if isRestart {
					f.Restart(node)
				} else {
					node.Resume()
				}
			}
			if reply, ok := f.TryRead(f.Node("frankfurt"), "GET", "{s}seed"); ok {
				t.Fatalf("the former lease holder served %q", reply)
			}
			f.expectReply("frankfurt", "*2\r\n"+nilReply+formatBulk("value"), "MGET", "{s}seed", "{s}new")
			f.waitForHolders(id)
		})
	}
}

// The reader in frankfurt is the last to learn that the drop has committed, and holds a lease until then.
func TestNoReplicaServesOnceTheDropHasCommitted(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	id := f.CreateShard(f.Node("tokyo"), "s")
	reader := f.Node("frankfurt")
	f.ReplaceVoter(id, f.Node("oregon"), reader)
	f.SetReaders(id, reader)
	_, err := f.newInterruptedOperator("tokyo", func() bool {
		replica, _ := f.Node("tokyo").Host.Inspect(id)
		return replica.Config.Phase() == shard.Phase_PHASE_DROPPED
	}).Drop(adminapi.Drop{Name: "s"})
	f.requireError(err, errInterrupted, "")
	if status, _ := reader.Host.Status(id); !status.HasLease {
		t.Fatal("the reader has lost its lease or applied the drop, so this schedule proves nothing")
	}
	outcome := shard.OutcomeUnknown
	reader.Host.Read(id, f.NewRequest(reader, "GET", "{s}seed"), func(result shard.Outcome, _ []byte) { outcome = result })
	f.WaitUntil("the replicas have completed the interrupted drop", waitTimeout, func() bool {
		for _, node := range f.Nodes {
			if reply, ok := f.TryRead(node, "GET", "{s}seed"); ok {
				t.Fatalf("%s served %q after the drop", node.Self.Name, reply)
			}
		}
		_, exists := reader.Host.Inspect(id)
		return !exists
	})
	if outcome != shard.OutcomeRedirect {
		t.Fatalf("outcome of a read that waited for the drop = %d, expected a redirect", outcome)
	}
	f.waitForHolders(id)
	f.expectReply("frankfurt", nilReply, "GET", "{s}seed")
}

// A write whose reply is lost was applied by the old shard, and a retry would apply it to the new one too.
func TestWriteInDoubtIsNotRepeatedInTheNewShard(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	f.CreateShard(f.Node("tokyo"), "s")
	tokyo, writer := f.Node("tokyo"), f.Node("mumbai")
	f.expectReply("mumbai", formatBulk("seed"), "GET", "{s}seed")
	request := f.NewRequest(writer, "INCR", "{s}count")
	request.Deadline = writer.Now().Add(time.Minute)
	var response *kv.Response
	writer.Executor.Submit(request, func(received kv.Response) { response = &received })
	f.RunFor(10 * time.Millisecond)
	for _, node := range f.Nodes {
		f.SetBlocked(node.ID(), writer.ID(), node != writer)
	}
	f.RunFor(500 * time.Millisecond)
	f.expectReply("tokyo", formatBulk("1"), "GET", "{s}count")
	_, err := f.newOperator("tokyo").Drop(adminapi.Drop{Name: "s"})
	f.requireSuccess(err)
	f.MustRun(tokyo, "SET", "{s}new", "value")
	for _, node := range f.Nodes {
		f.SetBlocked(node.ID(), writer.ID(), false)
	}
	f.WaitUntil("the write has a response", waitTimeout, func() bool { return response != nil })
	if response.Err != nil && !errors.Is(response.Err, kv.ErrOutcomeUnknown) {
		t.Fatalf("error of an applied write = %v, expected an unknown outcome", response.Err)
	}
	f.expectReply("tokyo", nilReply, "GET", "{s}count")
}

func TestNameLeadsToTheNewerOfTwoReplicas(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	node := f.Node("tokyo")
	var configs []*shard.Config
	for incarnation := range 3 {
		config := shard.NewConfig(shard.ID(10-incarnation), "s", []topology.Node{node.Self, f.Node("mumbai").Self, f.Node("oregon").Self})
		config.Incarnation = uint64(incarnation + 1)
		configs = append(configs, config)
	}
	for _, index := range []int{0, 2, 1} {
		node.Host.CreateShard(configs[index])
	}
	for range 2 {
		if id := f.findShard("tokyo", "s"); id != configs[2].ShardID() {
			t.Fatalf("shard of the name = %d, expected %d", id, configs[2].Id)
		}
		f.RunFor(time.Second)
		f.Restart(node)
	}
}

func TestDropDeletesTheForecast(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{EnablePlanner: true})
	f.CreateShard(f.Node("tokyo"), "s")
	hasModel := func() bool {
		_, found, err := f.Node("tokyo").Engine.Get([]byte{storage.PrefixForecast, 'm', 's'}, nil)
		return found && err == nil
	}
	f.WaitUntil("the model is stored", waitTimeout, hasModel)
	_, err := f.newOperator("tokyo").Drop(adminapi.Drop{Name: "s"})
	f.requireSuccess(err)
	if hasModel() {
		t.Fatal("the model outlives the drop")
	}
}

func TestOnlyForceDropsAShardWithoutQuorum(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	id := f.createOutlyingShard("s")
	f.crashOutlyingVoters()
	operator := f.newOperator("tokyo")
	if _, err := operator.Drop(adminapi.Drop{Name: "s"}); err == nil {
		t.Fatal("a drop succeeded without a quorum")
	}
	_, err := operator.Drop(adminapi.Drop{Name: "s", IsForced: true})
	f.requireSuccess(err)
	f.expectReply("tokyo", nilReply, "GET", "{s}seed")
	f.restartOutlyingVoters(id)
	f.waitForHolders(id)
}

// No request of a client makes this node doubt its route, whose leader still answers.
func TestOperatorWithAStaleRouteFindsTheNewShard(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	f.CreateShard(f.Node("tokyo"), "s")
	f.expectReply("frankfurt", formatBulk("seed"), "GET", "{s}seed")
	_, err := f.newOperator("tokyo").Drop(adminapi.Drop{Name: "s"})
	f.requireSuccess(err)
	f.requireSuccess(f.newOperator("frankfurt").Create(adminapi.Residency{Name: "s", Regions: westernRegions}))
}

func TestDropFreesNearlyFullDisks(t *testing.T) {
	usage := diskspace.Usage{AvailableBytes: 100 << 30, SizeBytes: 100 << 30}
	f := newFixture(t, virtualcluster.Options{Configure: func(config *services.Config) {
		config.MeasureDisk = func() (diskspace.Usage, error) { return usage, nil }
	}})
	id := f.CreateShard(f.Node("tokyo"), "s")
	usage.AvailableBytes = 1 << 28
	f.RunFor(3 * time.Second)
	_, err := f.Run(f.Node("tokyo"), "SET", "{s}key", "value")
	f.requireError(err, kv.ErrUnavailable, "disk of node")
	f.dropShard("mumbai", "s")
	f.waitForHolders(id)
}
