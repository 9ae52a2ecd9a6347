package services_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"sunkv/internal/shard"
	"sunkv/internal/testing/virtualcluster"
)

// startClusterWithUser returns a cluster with the one user app.
func startClusterWithUser(t *testing.T, options virtualcluster.Options) *testCluster {
	options.EnablePlanner = true
	c := &testCluster{t: t, Cluster: virtualcluster.Start(t, options)}
	c.waitForSystemVoters(shard.SystemVoterCount)
	if err := c.setUser(c.Nodes[0], "on"); err != nil {
		t.Fatal(err)
	}
	c.RunFor(time.Minute)
	return c
}

func startUserUpdate(node *virtualcluster.Node, rules string, done func(error)) {
	node.Membership.UpdateUsers(func(rulesByName map[string]string) error { rulesByName["app"] = rules; return nil }, done)
}

func (c *testCluster) setUser(node *virtualcluster.Node, rules string) error {
	return c.await(func(done func(error)) { startUserUpdate(node, rules, done) })
}

func (c *testCluster) expectUserRules(expected string) {
	c.t.Helper()
	c.RunFor(15 * time.Second)
	for _, node := range c.Nodes {
		if actual := node.Membership.ListUsers()[0].Rules; actual != expected {
			c.t.Fatalf("node %s has the rules %q, expected %q", node.Self.Name, actual, expected)
		}
	}
}

// findCatalogFollowers returns two nodes that do not lead the cluster shard.
func (c *testCluster) findCatalogFollowers() (first, second *virtualcluster.Node) {
	leader := c.FindLeader(c.Nodes[0].Membership.SystemShards()[0].ShardID())
	for _, node := range c.Nodes {
		if node != leader {
			first, second = node, first
		}
	}
	return first, second
}

func TestChangeThatEqualsAMissedOneIsApplied(t *testing.T) {
	c := startClusterWithUser(t, virtualcluster.Options{})
	outdated, other := c.findCatalogFollowers()
	c.partition(outdated)
	if err := errors.Join(c.setUser(other, "off"), c.setUser(other, "on")); err != nil {
		t.Fatal(err)
	}
	c.UnblockAll()
	if err := c.setUser(outdated, "off"); err != nil {
		t.Fatal(err)
	}
	c.expectUserRules("off")
}

func TestChangeAtACutOffNodeDoesNotUndoALaterOne(t *testing.T) {
	c := startClusterWithUser(t, virtualcluster.Options{})
	cutOff, other := c.findCatalogFollowers()
	c.partition(cutOff)
	var staleErr error
	startUserUpdate(cutOff, "on allkeys", func(err error) { staleErr = err })
	c.RunFor(3 * time.Second)
	if err := c.setUser(other, "off"); err != nil {
		t.Fatal(err)
	}
	c.UnblockAll()
	if c.expectUserRules("off"); staleErr == nil {
		t.Error("the change at the node that was cut off has no error")
	}
}

func TestChangeOfUsersOutlastsAFailoverOfTheCatalog(t *testing.T) {
	c := startClusterWithUser(t, virtualcluster.Options{})
	node, _ := c.findCatalogFollowers()
	c.Kill(c.FindLeader(node.Membership.SystemShards()[0].ShardID()))
	if err := c.setUser(node, "off"); err != nil {
		t.Error(err)
	}
}

func TestRefusedRepetitionOfAChangeHasAnUnknownOutcome(t *testing.T) {
	c := startClusterWithUser(t, virtualcluster.Options{})
	node, _ := c.findCatalogFollowers()
	c.partition(node)
	c.After(4*time.Second, c.UnblockAll)
	errRefused, attemptCount := errors.New("no such password"), 0
	err := c.await(func(done func(error)) {
		node.Membership.UpdateUsers(func(map[string]string) error {
			if attemptCount++; attemptCount > 1 {
				return errRefused
			}
			return nil
		}, done)
	})
	if err == nil || errors.Is(err, errRefused) || !strings.Contains(err.Error(), "may have taken effect") {
		t.Errorf("the error is %v, expected an unknown outcome", err)
	}
}
