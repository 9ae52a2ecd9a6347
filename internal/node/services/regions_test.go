package services_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"sunkv/internal/control/membership/clusterstate"
)

func (c *testCluster) expectInvalid(expected string, start func(done func(error))) {
	c.t.Helper()
	if err := c.await(start); !errors.Is(err, clusterstate.ErrInvalid) || !strings.Contains(err.Error(), expected) {
		c.t.Errorf("the request returned %v, expected ErrInvalid with %q", err, expected)
	}
}

func TestNodeJoinsOnlyAnAddedRegion(t *testing.T) {
	c := startCluster(t, 3, 1)
	members, misspelled, added := c.Nodes[0].Membership, c.addNode("A0", "a0"), c.addNode("d0", "b0")
	c.RunFor(10 * time.Second)
	if cause := misspelled.UnreadyCause(); !strings.Contains(cause, `"A" differs from "a" only in case or spacing: the regions are ["a" "b" "c"]`) {
		t.Errorf("the node in region A reports %q, expected a refusal", cause)
	}
	if cause := added.UnreadyCause(); !strings.Contains(cause, `unknown region "d": the regions are ["a" "b" "c"]`) {
		t.Errorf("the node in region d reports %q, expected a refusal", cause)
	}
	c.expectInvalid("only in case", func(done func(error)) { members.AddRegion("A", done) })
	c.AddRegion("d")
	c.AddRegion("e")
	c.WaitUntil("the node in the added region is ready", 20*time.Second, added.IsReady)
	if regions := members.Regions(); !slices.Equal(regions, regionNames[:4]) {
		t.Errorf("the regions with nodes are %q, expected %q", regions, regionNames[:4])
	}
	c.expectInvalid("has nodes", func(done func(error)) { members.RemoveRegion("d", done) })
	c.expectSuccess(func(done func(error)) { c.Node("c0").Membership.RemoveRegion("e", done) })
	c.expectInvalid(`unknown region "e"`, func(done func(error)) { c.Node("c0").Membership.RemoveRegion("e", done) })
}

func TestInitRefusesTwoSpellingsOfARegion(t *testing.T) {
	c := newTestCluster(t, 1)
	for _, name := range []string{"a0", "A0", "b0", "c0"} {
		c.addNode(name, "a0")
	}
	c.RunFor(2 * time.Second)
	c.expectInvalid("only in case or spacing", func(done func(error)) { c.Nodes[0].Init(nil, done) })
}
