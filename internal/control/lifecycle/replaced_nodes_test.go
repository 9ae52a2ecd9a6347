package lifecycle_test

import (
	"slices"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
)

func TestReplacedNodesServeNoRecoveredShard(t *testing.T) { expectReplacedNodesRefuse(t, false) }

func TestReplacedNodesStopServingAfterPartition(t *testing.T) { expectReplacedNodesRefuse(t, true) }

// expectReplacedNodesRefuse restarts replaced nodes that are a majority of each other's witnesses, while the surviving
// region is down. With startsPartitioned, their successors reach them only after their replicas have started.
func expectReplacedNodesRefuse(t *testing.T, startsPartitioned bool) {
	f := newFixture(t, virtualcluster.Options{Regions: []string{"tokyo", "singapore", "mumbai"}, NodesPerRegion: 2})
	f.CreateShard(f.Node("tokyo"), "s")
	survivors, replaced := f.Nodes[:2], slices.Clone(f.Nodes[2:])
	f.Kill(replaced...)
	for _, node := range replaced {
		successor := f.AddNode(node.Self.Name, node.Self.Region, "tokyo-1")
		successor.Description.PeerAddress += ":2"
		f.Boot(successor)
	}
	f.RunFor(6 * time.Second)
	_, err := confirmRecovery(f.newOperator("tokyo"), adminapi.RecoverCatalog{})
	f.requireSuccess(err)
	_, err = recoverShard(f.newOperator("tokyo"), "s")
	f.requireSuccess(err)
	f.runUntilServed("tokyo", "SET", "{s}seed", lastValue)
	f.Kill(survivors...)
	for _, node := range replaced {
		f.Boot(node)
	}
	if startsPartitioned {
		isReplaced := f.Nodes[len(f.Nodes)-1].Membership.IsReplaced
		f.SetFilter(func(packet *virtualtime.Packet) bool { return isReplaced(packet.From) == isReplaced(packet.To) })
		f.RunFor(5 * time.Second)
		f.SetFilter(nil)
		f.RunFor(4 * time.Second)
	}
	for deadline := f.Now() + 10*time.Second; f.Now() < deadline; f.RunFor(100 * time.Millisecond) {
		if reply, err := f.Run(replaced[0], "GET", "{s}seed"); err == nil && reply != formatBulk(lastValue) {
			t.Fatalf("GET = %q at a replaced node, expected %q or a refusal", reply, lastValue)
		}
	}
}

// Of the five witnesses of the last voter, two are down and one has lost its disk.
func TestRecoveryUsesSuccessorOfThirdFailedWitness(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	f.createOutlyingShard("s")
	f.crashOutlyingVoters()
	f.replaceDisks("oregon")
	operator := f.newOperator("tokyo")
	plan, err := operator.PlanRecovery("s", "")
	f.requireSuccess(err)
	_, err = operator.Recover(adminapi.Recover{Name: "s", ID: plan.ID, SourceNode: plan.Source.Node, Regions: []string{"virginia", "oregon", "mumbai"}})
	f.requireSuccess(err)
	f.expectReply("virginia", formatBulk("seed"), "GET", "{s}seed")
}
