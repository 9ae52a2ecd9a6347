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
