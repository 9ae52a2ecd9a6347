package services_test

import (
	"testing"
	"time"
)

func TestOnlyNodesWithoutOtherRegionsReportIsolation(t *testing.T) {
	c := startCluster(t, 3, 2)
	expectIsolatedRegion := func(region string) {
		t.Helper()
		for _, node := range c.Nodes {
			if cause := node.DescribeIsolation(); (cause != "") != (node.Self.Region == region) {
				t.Errorf("node %s reports %q, expected a cause only in region %q", node.Self.Name, cause, region)
			}
		}
	}
	c.partition(c.Node("a0"), c.Node("a1"))
	c.RunFor(3 * time.Second)
	expectIsolatedRegion("")
	for _, duration := range []time.Duration{4 * time.Second, 10 * time.Minute} {
		c.RunFor(duration)
		expectIsolatedRegion("a")
	}
	c.UnblockAll()
	c.RunFor(10 * time.Second)
	expectIsolatedRegion("")
}

// An isolated node contacts further peers, whose silence starts later.
func TestIsolatedNodeReportsItWithoutInterruption(t *testing.T) {
	c := startCluster(t, 6, 2)
	c.partition(c.Node("a1"))
	c.RunFor(4 * time.Second)
	for elapsed := 4 * time.Second; elapsed < time.Minute; elapsed += 200 * time.Millisecond {
		if c.Node("a1").DescribeIsolation() == "" {
			t.Fatalf("a1 reports no isolation %v after its partition", elapsed)
		}
		c.RunFor(200 * time.Millisecond)
	}
}
