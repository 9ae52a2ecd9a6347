package node_test

import (
	"strings"
	"testing"
	"time"

	"sunkv/internal/testing/processcluster"
	"sunkv/internal/testing/testwait"
	"sunkv/internal/tools/devcluster"
)

func TestTwoOfThreeKilledProcessesServeAgain(t *testing.T) {
	t.Parallel()
	cluster := processcluster.StartCluster(t, devcluster.Options{Directory: t.TempDir(), Regions: processcluster.ThreeRegions})
	nodes := cluster.Nodes()
	setUntilAcknowledged(t, processcluster.NewRedisClient(t, nodes[0]), "{acme}key", "value")
	client := processcluster.NewRedisClient(t, nodes[1])
	// A restarted process needs one verified witness, so the third is killed once the second serves again.
	for index, duration := range []time.Duration{0, time.Second, time.Second} {
		if err := cluster.StartFault(devcluster.Fault{Action: "kill", Target: nodes[index].Name, Duration: duration}); err != nil {
			t.Fatal(err)
		}
		if index > 0 {
			setUntilAcknowledged(t, client, "{acme}other", "value")
		}
	}
	expectValue(t, client, "{acme}key", "value")

	if _, err := processcluster.RunCommand(t, "node", "accept-loss", "unknown", "--admin", nodes[1].AdminAddress); err == nil {
		t.Error("accept-loss succeeded for an unknown node name")
	}
	testwait.Until(t, "accept-loss applies to the silent node", func() bool {
		output, err := processcluster.RunCommand(t, "node", "accept-loss", nodes[0].Name, "--admin", nodes[1].AdminAddress)
		return err == nil && strings.Contains(output, nodes[1].Name)
	})
}

func TestAcceptLossOfRunningNodeIsRefused(t *testing.T) {
	t.Parallel()
	nodes := processcluster.StartCluster(t, devcluster.Options{Regions: processcluster.ThreeRegions}).Nodes()
	if _, err := processcluster.RunCommand(t, "node", "accept-loss", nodes[0].Name, "--admin", nodes[0].AdminAddress); err == nil || !strings.Contains(err.Error(), "is running") {
		t.Errorf("accept-loss gave %v, expected an error that the node is running", err)
	}
}

func TestAcceptLossAtUnjoinedNodeNamesTheCause(t *testing.T) {
	t.Parallel()
	node := startStandaloneNode(t, "tokyo-1")
	if _, err := processcluster.RunCommand(t, "node", "accept-loss", "tokyo-1", "--admin", node.AdminAddress); err == nil || !strings.Contains(err.Error(), "has not joined") {
		t.Errorf("accept-loss gave %v, expected an error that the node has not joined", err)
	}
}
