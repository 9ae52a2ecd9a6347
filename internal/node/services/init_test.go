package services_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"sunkv/internal/control/membership/clusterstate"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
	"sunkv/internal/topology"
)

func TestInitFormsAlignedCluster(t *testing.T) {
	c := startCluster(t, 6, 3)
	for _, node := range c.Nodes {
		clusterView := node.Topology
		if len(clusterView.Nodes()) != len(c.Nodes) || !slices.Equal(clusterView.Regions(), regionNames) || clusterView.Settings().Policy != "static" {
			t.Fatalf("%s sees %d nodes in %q with %+v", node.Self.Name, len(clusterView.Nodes()), clusterView.Regions(), clusterView.Settings())
		}
		for _, from := range regionNames {
			for _, to := range regionNames {
				if measured := clusterView.RoundTrip(from, to); from != to && (measured-computeRoundTrip(from, to)).Abs() > time.Millisecond {
					t.Errorf("%s has %v from %s to %s, expected %v", node.Self.Name, measured, from, to, computeRoundTrip(from, to))
				}
			}
		}
	}
	clusterView := c.Nodes[0].Topology
	for slot := range uint16(topology.SlotCount) {
		first, _ := clusterView.Node(clusterView.SlotOwner("a", slot))
		last, _ := clusterView.Node(clusterView.SlotOwner("f", slot))
		if first.Name[1:] != last.Name[1:] {
			t.Fatalf("slot %d belongs to %s and to %s", slot, first.Name, last.Name)
		}
	}
	clusterID := c.Nodes[0].Membership.ClusterID()
	c.expectSuccess(func(done func(error)) { c.Node("e1").Init([]byte(`{"policy": "reactive"}`), done) })
	c.RunFor(2 * time.Second)
	if node := c.Node("e1"); node.Membership.ClusterID() != clusterID || node.Topology.Settings().Policy != "static" {
		t.Error("a second init changed the cluster")
	}
}

func TestInitNamesWhatIsMissing(t *testing.T) {
	c := newTestCluster(t, 1)
	first := c.addNode("a0", "b0")
	expectError := func(patch, expected string) {
		t.Helper()
		c.RunFor(2 * time.Second)
		if err := c.await(func(done func(error)) { first.Init([]byte(patch), done) }); err == nil || !strings.Contains(err.Error(), expected) {
			t.Fatalf("init returned %v, expected an error with %q", err, expected)
		}
	}
	expectError("", "b0 does not")
	c.addNode("b0", "a0")
	expectError("", "needs 3 regions")
	c.addNode("c0", "b0")
	expectError(`{"policy": "fast"}`, `"fast"`)
	duplicate := c.addNode("c1", "a0")
	duplicate.Description.Name = "c0"
	c.Restart(duplicate)
	expectError("", `the name "c0" belongs to`)
	c.CutPower(duplicate)
	c.RunFor(10 * time.Second)
	c.expectSuccess(func(done func(error)) { first.Init(nil, done) })
	c.waitForAll("is ready", 5*time.Second, (*virtualcluster.Node).IsReady)
}

// Each half of the nodes could form a cluster by itself, and the halves share only one join address.
func TestConcurrentInitsFormOneCluster(t *testing.T) {
	for seed := range uint64(30) {
		c := newTestCluster(t, seed)
		c.addNode("c0")
		for _, name := range []string{"a0", "b0", "c1"} {
			c.addNode(name, "a0", "c0")
		}
		for _, name := range []string{"d0", "e0", "f0"} {
			c.addNode(name, "f0", "c0")
		}
		c.RunFor(time.Second)
		c.SetMessageFaults(virtualtime.MessageFaults{LossRate: 0.1, DuplicateRate: 0.1, ReorderRate: 0.2, ReorderDelay: 500 * time.Millisecond})
		for _, name := range []string{"a0", "f0", "c0"} {
			c.After(c.RandomDuration(300*time.Millisecond), func() { c.Node(name).Init(nil, func(error) {}) })
		}
		c.RunFor(c.RandomDuration(1500*time.Millisecond) + 300*time.Millisecond)
		c.Restart(c.Nodes[c.Rand().IntN(len(c.Nodes))])
		c.SetMessageFaults(virtualtime.MessageFaults{})
		c.expectSuccess(func(done func(error)) { c.Node("e0").Init(nil, done) })
		clusterID := c.Node("e0").Membership.ClusterID()
		c.waitForAll("is in the one cluster", 15*time.Second, func(node *virtualcluster.Node) bool {
			return node.IsReady() && node.Membership.ClusterID() == clusterID && len(node.Topology.Nodes()) == len(c.Nodes)
		})
	}
}

func TestSecondInitFinishesFirst(t *testing.T) {
	c := newTestCluster(t, 1)
	for _, name := range []string{"a0", "b0", "c0", "d0", "e0"} {
		c.addNode(name, "c0")
	}
	c.RunFor(time.Second)
	first, second := c.Node("a0"), c.Node("e0")
	c.expectSuccess(func(done func(error)) { first.Init(nil, done) })
	// Only the first proposer knows that its record was chosen.
	c.partition(first)
	c.expectSuccess(func(done func(error)) { second.Init(nil, done) })
	if first.Membership.ClusterID() != second.Membership.ClusterID() {
		t.Fatal("two clusters were formed")
	}
}

func TestSettingsSpreadAndSurviveRestart(t *testing.T) {
	c := startCluster(t, 6, 4)
	for _, patch := range []string{`{"policy": "x"}`, `{"link_mbit": 1}`, `{"repair_after_seconds": -1}`, `[`} {
		if err := c.updateSettings(c.Nodes[0], patch); !errors.Is(err, clusterstate.ErrInvalid) {
			t.Errorf("patch %s returned %v, expected ErrInvalid", patch, err)
		}
	}
	// Two nodes change different fields at once, so one compare-and-set must be repeated.
	c.Node("a1").UpdateSettings([]byte(`{"link_mbit_s": 40}`), func(topology.Settings, error) {})
	if err := c.updateSettings(c.Node("f3"), `{"policy": "reactive"}`); err != nil {
		t.Fatal(err)
	}
	hasBoth := func(node *virtualcluster.Node) bool {
		settings := node.Topology.Settings()
		return settings.LinkMbitS == 40 && settings.Policy == "reactive" && settings.RepairAfterSeconds == 10
	}
	c.waitForAll("has both changes", time.Second, hasBoth)
	c.RunFor(100 * time.Millisecond)
	c.Restart(c.Nodes...)
	c.waitForAll("has both changes on its disk", 0, hasBoth)
}
