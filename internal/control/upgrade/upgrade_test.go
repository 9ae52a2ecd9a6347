package upgrade_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/membership/clusterstate"
	"sunkv/internal/control/upgrade"
	"sunkv/internal/node/services"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
	"sunkv/internal/version"
)

const nextVersion = version.Max + 1

var nextBinary = version.Range{Min: version.Max, Max: nextVersion}

type fixture struct {
	*virtualcluster.Cluster
	t *testing.T
}

func startFixture(t *testing.T) fixture {
	options := virtualcluster.Options{Regions: []string{"tokyo", "singapore", "oregon", "frankfurt"}, ExpectedFailure: upgrade.ErrUnsupported}
	return fixture{virtualcluster.Start(t, options), t}
}

func (f fixture) restartWith(binary version.Range, nodes ...*virtualcluster.Node) {
	for _, node := range nodes {
		f.Kill(node)
		node.SupportedVersions = binary
		f.Boot(node)
		f.WaitUntil("the node has recorded its binary", time.Minute, func() bool {
			state := node.Membership.State()
			return node.IsReady() && state.FindMaxVersion(state.FindMember(node.ID())) == binary.Max
		})
	}
	f.RunFor(3 * time.Second)
}

// buildPlan treats all nodes as silent, and so rests on the cluster state alone.
func (f fixture) buildPlan() upgrade.Plan {
	var nodes []adminapi.NodeStatus
	for _, node := range f.Nodes {
		nodes = append(nodes, adminapi.NodeStatus{Node: node.Self})
	}
	return upgrade.NewPlan(f.Nodes[0].Membership.State(), nodes)
}

func (f fixture) finalizePlan(plan upgrade.Plan) error {
	var result *error
	f.Nodes[0].Upgrade.Finalize(plan, func(err error) { result = &err })
	f.WaitUntil("Finalize ends", time.Minute, func() bool { return result != nil })
	return *result
}

func (f fixture) mustFinalize() {
	f.t.Helper()
	if err := f.finalizePlan(f.buildPlan()); err != nil {
		f.t.Fatal(err)
	}
}

func (f fixture) waitForActivation(nodes ...*virtualcluster.Node) {
	f.t.Helper()
	for _, node := range nodes {
		f.WaitUntil(node.Self.Name+" activates the next version", time.Minute, func() bool { return node.Versions.IsActive(nextVersion) })
	}
}

func TestNodeThatReturnsToTheOldBinaryBlocksFinalizing(t *testing.T) {
	f := startFixture(t)
	f.restartWith(nextBinary, f.Nodes...)
	stalePlan := f.buildPlan()
	if err := stalePlan.Approve(nil); err != nil {
		t.Fatal(err)
	}
	f.restartWith(version.Supported, f.Node("oregon"))
	for _, err := range []error{f.buildPlan().Approve(nil), f.finalizePlan(stalePlan)} {
		if err == nil || !strings.Contains(err.Error(), "oregon-1") {
			t.Errorf("finalizing returned %v, expected an error that names oregon-1", err)
		}
	}
	f.RunFor(time.Second)
	if f.Nodes[0].Versions.IsActive(nextVersion) {
		t.Error("the next version is active")
	}
}

func TestOnlySilentNodesCanBeSkipped(t *testing.T) {
	newStatus := func(name string, report *adminapi.NodeReport) (status adminapi.NodeStatus) {
		status.Name, status.Report = name, report
		return status
	}
	upgraded := newStatus("upgraded", &adminapi.NodeReport{Versions: version.Info{Supported: nextBinary}})
	for _, test := range []struct {
		report      *adminapi.NodeReport
		skippedName string
		expected    error
	}{
		{nil, "old", nil}, {nil, "upgraded", clusterstate.ErrInvalid}, {upgraded.Report, "misspelled", clusterstate.ErrInvalid},
		{&adminapi.NodeReport{Versions: version.Info{Supported: version.Supported}}, "old", clusterstate.ErrInvalid},
	} {
		plan := upgrade.NewPlan(&clusterstate.State{}, []adminapi.NodeStatus{upgraded, newStatus("old", test.report)})
		if err := plan.Approve([]string{test.skippedName}); !errors.Is(err, test.expected) {
			t.Errorf("skipping %q with the report %v returned %v, expected %v", test.skippedName, test.report, err, test.expected)
		}
	}
}

func TestFinalizingSurvivesACrashAtAnyTime(t *testing.T) {
	for delay := time.Duration(0); delay < 500*time.Millisecond; delay += 20 * time.Millisecond {
		for _, crashCount := range []int{1, 4} {
			t.Run(fmt.Sprint(crashCount, " nodes after ", delay), func(t *testing.T) {
				f := startFixture(t)
				id := f.CreateShard(f.Nodes[0], "s")
				f.restartWith(nextBinary, f.Nodes...)
				f.Nodes[0].Upgrade.Finalize(f.buildPlan(), func(error) {})
				f.RunFor(delay)
				f.Restart(f.Nodes[:crashCount]...)
				f.RunFor(15 * time.Second)
				if !slices.ContainsFunc(f.Nodes, func(node *virtualcluster.Node) bool { return node.Versions.IsActive(nextVersion) }) {
					f.mustFinalize()
				}
				f.waitForActivation(f.Nodes...)
				f.MustRun(f.Nodes[0], "SET", "{s}key", "value")
				if state, err := shard.LoadState(f.FindLeader(id).Engine, id); state.GetVersion() != nextVersion {
					t.Errorf("the shard has version %d (error: %v), expected %d", state.GetVersion(), err, nextVersion)
				}
			})
		}
	}
}

func TestVersionIsActiveOnlyOnceItIsDurable(t *testing.T) {
	f := startFixture(t)
	f.restartWith(nextBinary, f.Nodes...)
	stalled := f.Node("frankfurt")
	stalled.StallQueue(eventloop.QueueLog, 3*time.Second)
	f.mustFinalize()
	f.waitForActivation(stalled)
	f.CutPower(stalled)
	if stored, err := storage.ReadFormatVersion(stalled.Engine); stored != nextVersion {
		t.Errorf("the store has format %d (error: %v), expected %d", stored, err, nextVersion)
	}
}

func TestNodeThatWasDownFollows(t *testing.T) {
	f := startFixture(t)
	f.restartWith(nextBinary, f.Nodes...)
	f.CutPower(f.Node("singapore"))
	if err := f.buildPlan().Approve(nil); err != nil {
		t.Fatal(err)
	}
	f.mustFinalize()
	f.RunFor(10 * time.Second)
	f.Boot(f.Node("singapore"))
	f.waitForActivation(f.Nodes...)
}

func TestSkippedNodeNeverAppliesTheNextVersion(t *testing.T) {
	f := startFixture(t)
	old := f.Node("singapore")
	id := f.CreateShard(old, "s")
	others := slices.DeleteFunc(slices.Clone(f.Nodes), func(node *virtualcluster.Node) bool { return node == old })
	f.restartWith(nextBinary, others...)
	f.mustFinalize()
	f.RunFor(10 * time.Second)
	f.MustRun(others[0], "SET", "{s}seed", "new")
	if state, _ := shard.LoadState(old.Engine, id); state.Version != version.Max {
		t.Errorf("the old binary has applied version %d", state.Version)
	}
	f.restartWith(nextBinary, old)
	if reply := f.MustRun(old, "GET", "{s}seed"); reply != "$3\r\nnew\r\n" {
		t.Errorf("GET returned %q", reply)
	}
}

func TestClusterVersionReturnsAfterTheCatalogHasLostIt(t *testing.T) {
	f := startFixture(t)
	f.restartWith(nextBinary, f.Nodes...)
	f.mustFinalize()
	f.waitForActivation(f.Nodes...)
	membership, isReverted := f.Nodes[0].Membership, false
	membership.SubmitUpdate(func(e *clusterstate.Editor) error {
		e.Next.ClusterVersion = version.Max
		return nil
	}, func(err error) { isReverted = err == nil })
	f.WaitUntil("the cluster version returns", time.Minute, func() bool { return isReverted && membership.State().FindClusterVersion() == nextVersion })
}

func TestLeaderRefusesUnknownWrite(t *testing.T) {
	f := startFixture(t)
	leader := f.Nodes[0]
	id, request := f.CreateShard(leader, "s"), f.NewRequest(leader, "SET", "{s}key", "value")
	request.Payload[1] = 0xff
	outcome := shard.OutcomeUnknown
	leader.Host.Propose(id, &shard.Write{Payload: request.Payload}, func(result shard.Outcome, _ []byte) { outcome = result })
	f.RunFor(time.Second)
	if outcome != shard.OutcomeRedirect || leader.Stats(false).StoppedReplicaCount > 0 {
		t.Errorf("the write has the outcome %d, expected a refusal that stops no replica", outcome)
	}
}

func TestOldBinaryRefusesAShardOfTheNextVersion(t *testing.T) {
	f := startFixture(t)
	leader, follower := f.Node("tokyo"), f.Node("singapore")
	f.restartWith(nextBinary, f.Nodes...)
	f.restartWith(nextBinary, follower) // It then leads no shard of the catalog.
	f.CreateShard(leader, "s")
	f.SetFilter(func(packet *virtualtime.Packet) bool {
		return packet.To != follower.ID() || packet.Kind < peer.KindBaseRouter || packet.Kind >= peer.KindBaseStaging
	})
	f.mustFinalize()
	f.waitForActivation(leader)
	for range 2 {
		f.MustRun(leader, "SET", "{s}seed", "new")
		f.RunFor(time.Second)
	}
	follower.Crash() // Its store keeps the applied state.
	process := f.StartNode(follower.Self)
	_, err := services.New(services.Config{Loop: process, Network: process, Engine: follower.Engine, BootID: follower.Boot, Self: follower.Self})
	if !strings.Contains(fmt.Sprint(err), fmt.Sprintf("has version %d, because", nextVersion)) {
		t.Errorf("starting the old binary returned %v, expected a refusal that names a shard's version", err)
	}
}
