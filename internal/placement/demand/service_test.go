package demand

import (
	"fmt"
	"testing"
	"time"

	"sunkv/internal/placement/demandcsv"
	"sunkv/internal/placement/planner"
	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/staging"
	"sunkv/internal/storage/memstore"
	"sunkv/internal/testing/virtualtime"
	"sunkv/internal/topology"
)

// The fixture's nodes. Region b has two, of which ownerB owns every slot at first.
const (
	nodeA topology.NodeID = iota + 1
	ownerB
	otherB
	nodeC
)

var regionByNode = map[topology.NodeID]string{nodeA: "a", ownerB: "b", otherB: "b", nodeC: "c"}

type fixture struct {
	*testing.T
	world    *virtualtime.World
	settings topology.Settings
	owners   map[string]topology.NodeID
	engines  map[topology.NodeID]*memstore.Engine
	services map[topology.NodeID]*Service
	// leader leads the shard "acme", which is the only one.
	leader topology.NodeID
	load   staging.Load
}

type fixtureTopology struct {
	topology.Topology
	*fixture
	self topology.NodeID
}

func (t fixtureTopology) Node(id topology.NodeID) (topology.Node, bool) {
	return topology.Node{ID: id, Name: fmt.Sprint(id), Region: regionByNode[id]}, regionByNode[id] != ""
}
func (t fixtureTopology) Self() topology.Node                               { node, _ := t.Node(t.self); return node }
func (t fixtureTopology) Regions() []string                                 { return []string{"a", "b", "c"} }
func (t fixtureTopology) SlotOwner(region string, _ uint16) topology.NodeID { return t.owners[region] }
func (t fixtureTopology) Health(topology.NodeID) topology.Health            { return topology.Live }
func (t fixtureTopology) Settings() topology.Settings                       { return t.settings }
func (fixtureTopology) BrokenPaths() []topology.BrokenPath                  { return nil }

func newFixture(t *testing.T) *fixture {
	f := &fixture{
		T: t, world: virtualtime.NewWorld(virtualtime.Config{Seed: 1}), settings: topology.Settings{Policy: "predictive"}, leader: nodeA,
		owners:  map[string]topology.NodeID{"a": nodeA, "b": ownerB, "c": nodeC},
		engines: make(map[topology.NodeID]*memstore.Engine), services: make(map[topology.NodeID]*Service),
	}
	for id := nodeA; id <= nodeC; id++ {
		f.engines[id] = memstore.New()
		f.startNode(id)
	}
	return f
}

func (f *fixture) startNode(id topology.NodeID) {
	clusterView := fixtureTopology{fixture: f, self: id}
	node := f.world.StartNode(clusterView.Self())
	service, err := New(Config{
		Loop: node, Network: node, Engine: f.engines[id], Topology: clusterView, Clock: topology.Clock{Topology: clusterView, ClusterTime: node.WallTime},
		MeasureLoad: func() staging.Load { return f.load },
		ResolveLeader: func(name string, done func(topology.NodeID, error)) {
			if name == "acme" {
				done(f.leader, nil)
			} else {
				done(0, ErrNoShard)
			}
		},
	})
	if err != nil {
		f.Fatal(err)
	}
	f.services[id] = service
	service.Reschedule()
}

func (f *fixture) subscribe(id topology.NodeID) *Subscription {
	f.leader = id
	subscription := f.services[id].Subscribe("acme", func(bool) {})
	f.waitUntil("every region has answered", time.Minute, func() bool { return f.services[id].IsComplete(subscription) })
	return subscription
}

func (f *fixture) waitUntil(description string, timeout time.Duration, condition func() bool) {
	f.Helper()
	if !f.world.RunUntil(timeout, condition) {
		f.Fatalf("timeout after %v until %s", timeout, description)
	}
}

// importWorkdays imports two weeks of work in region b, from 09:00 to 17:00.
func (f *fixture) importWorkdays() {
	rows := NewImport(fixtureTopology{fixture: f})
	for day := -14; day < 0; day++ {
		rows.AddRow(demandcsv.Row{Start: virtualtime.WallOrigin.AddDate(0, 0, day).Add(9 * time.Hour), Duration: 8 * time.Hour, Shard: "acme", Region: "b", Reads: 800, Writes: 40})
	}
	f.distribute(rows)
}

func (f *fixture) distribute(rows *Import) {
	isDone := false
	f.services[nodeC].Distribute(rows, func(err error) {
		if isDone = true; err != nil {
			f.Fatal(err)
		}
	})
	f.waitUntil("the import is done", time.Minute, func() bool { return isDone })
}

func expectsUsersAtNoon(subscription *Subscription, region string) bool {
	prediction := subscription.FindRegion(region).Prediction
	return prediction != nil && prediction.At(virtualtime.WallOrigin.Add(12*time.Hour)).Presence > 0.5
}

func TestRequestsAtAnyNodeReachEachLeaderPromptly(t *testing.T) {
	f := newFixture(t)
	first := f.subscribe(nodeA)
	f.services[otherB].ObserveRequest("acme", 1, false, false)
	f.waitUntil("the first leader knows", 100*time.Millisecond, func() bool { return first.FindRegion("b").Live.RequestCount == 1 })
	f.services[nodeA].Unsubscribe(first)
	second := f.subscribe(nodeC)
	f.services[ownerB].ObserveRequest("acme", 1, false, false)
	f.waitUntil("the second leader knows", 100*time.Millisecond, func() bool { return second.FindRegion("b").Live.RequestCount == 2 })
}

func TestSteadyDemandIsReportedRarely(t *testing.T) {
	f := newFixture(t)
	subscription, reportCount := f.subscribe(nodeA), 0
	f.world.SetFilter(func(packet *virtualtime.Packet) bool {
		if packet.Kind == kindReports && packet.From == ownerB {
			reportCount++
		}
		return true
	})
	for range 7200 {
		f.services[ownerB].ObserveRequest("acme", 1, false, true)
		f.world.RunFor(time.Second)
	}
	if rate := subscription.FindRegion("b").Live.ReadsPerHour; rate < 3000 || rate > 4000 || reportCount > 50 {
		t.Fatalf("%d reports gave a rate of %v: expected at most 50, and about 3600", reportCount, rate)
	}
}

func TestImportedHistorySurvivesACrashAndAChangeOfOwner(t *testing.T) {
	f := newFixture(t)
	f.settings.Policy = "static"
	f.importWorkdays()
	f.engines[ownerB] = f.engines[ownerB].CrashClone(0)
	f.startNode(ownerB)
	if !expectsUsersAtNoon(f.subscribe(nodeA), "b") {
		t.Fatal("the history was lost in a crash")
	}
	f.owners["b"] = otherB
	f.services[ownerB].Reschedule()
	f.waitUntil("the old owner has no model", time.Minute, func() bool { return len(f.services[ownerB].records) == 0 })
	if !expectsUsersAtNoon(f.subscribe(nodeC), "b") {
		t.Fatal("the history was lost in a change of owner")
	}
}

func TestPredictionAndHintReachTheLeaderDespiteLoss(t *testing.T) {
	f := newFixture(t)
	subscription := f.subscribe(nodeA)
	f.world.SetFilter(func(packet *virtualtime.Packet) bool {
		return packet.Class == peer.ClassBulk || f.world.Rand().IntN(2) == 0
	})
	f.importWorkdays()
	hints := NewImport(fixtureTopology{fixture: f})
	hints.AddHint(demandcsv.Hint{Shard: "acme", Region: "c", Start: virtualtime.WallOrigin.Add(11 * time.Hour), End: virtualtime.WallOrigin.Add(14 * time.Hour)})
	f.distribute(hints)
	f.waitUntil("both predictions arrive", 5*time.Minute, func() bool {
		return expectsUsersAtNoon(subscription, "b") && expectsUsersAtNoon(subscription, "c")
	})
}

func TestRequestsThatAreNotDemandLeaveNoRecord(t *testing.T) {
	f := newFixture(t)
	service := f.services[ownerB]
	service.ObserveRequest("missing", 1, false, false)
	service.ObserveRequest(topology.SystemShardPrefix+"catalog", 1, true, true)
	f.world.RunFor(time.Second)
	f.settings.ScenarioClock = topology.ScenarioClock{RealOrigin: virtualtime.WallOrigin.Add(time.Hour), ScenarioOrigin: virtualtime.WallOrigin, DaySeconds: 60}
	service.ObserveRequest("acme", 1, true, true)
	f.world.RunFor(time.Second)
	if len(service.records) > 0 {
		t.Fatalf("records exist: %v", service.records)
	}
}

func TestStaticPolicySendsNothing(t *testing.T) {
	f := newFixture(t)
	f.settings.Policy = "static"
	fingerprint := f.world.Fingerprint()
	f.services[ownerB].ObserveRequest("acme", 1, false, false)
	f.world.RunFor(48 * time.Hour)
	if f.world.Fingerprint() != fingerprint || len(f.services[ownerB].records) != 1 {
		t.Fatal("expected a record of the request, and no message")
	}
}

func TestLoadArrivesWithAReportAndItsBacklogExpires(t *testing.T) {
	f := newFixture(t)
	f.subscribe(nodeA)
	f.load = staging.Load{BytesPerSecond: 1e6, Backlog: time.Minute, DiskUsedShare: 0.5}
	f.services[ownerB].ObserveRequest("acme", 1, false, false)
	f.waitUntil("the leader knows the backlog", time.Second, func() bool { return f.services[nodeA].EstimateLoad("b").Backlog > 0 })
	f.world.RunFor(time.Minute)
	if load := f.services[nodeA].EstimateLoad("b"); load != (planner.CopyLoad{BytesPerSecond: 1e6, DiskUsedShare: 0.5}) {
		t.Errorf("load is %+v: expected that of the report without its backlog", load)
	}
}

func TestLiveDemandIsResolvedBeforeQueuedForecasts(t *testing.T) {
	f := newFixture(t)
	service := f.services[ownerB]
	var names []string
	service.config.ResolveLeader = func(name string, done func(topology.NodeID, error)) {
		names = append(names, name)
		f.world.After(100*time.Millisecond, func() { done(0, nil) })
	}
	for index := range 10 * maxResolveCount {
		service.report(service.ensureRecord(fmt.Sprint(index)), Changes{HasPrediction: true})
	}
	service.report(service.ensureRecord("500"), Changes{HasLive: true})
	f.world.RunFor(2 * time.Second)
	if len(names) != 10*maxResolveCount || names[maxResolveCount] != "500" {
		t.Fatalf("resolved %v, expected each shard once, and 500 at index %d", names, maxResolveCount)
	}
}

func TestReportWithAForecastAnswersASubscription(t *testing.T) {
	f := newFixture(t)
	f.world.SetFilter(func(packet *virtualtime.Packet) bool { return packet.Kind != kindSubscriptions || packet.To != ownerB })
	subscription := f.services[nodeA].Subscribe("acme", func(bool) {})
	f.world.RunFor(time.Second)
	if f.services[nodeA].IsComplete(subscription) {
		t.Fatal("the subscription is complete without an answer of region b")
	}
	f.importWorkdays()
	f.waitUntil("the subscription is complete", time.Minute, func() bool { return f.services[nodeA].IsComplete(subscription) })
	if !expectsUsersAtNoon(subscription, "b") {
		t.Fatal("the complete subscription lacks the forecast")
	}
}
