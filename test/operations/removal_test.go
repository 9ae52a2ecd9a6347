package operations

import (
	"slices"
	"testing"

	"sunkv/internal/adminapi"
	"sunkv/internal/testing/processcluster"
	"sunkv/internal/tools/devcluster"
)

func TestRemovalIsCanceledAndRegionIsRemovedThroughItsOwnNode(t *testing.T) {
	t.Parallel()
	f := startFixture(t, devcluster.Options{Regions: []string{"a", "b", "c", "d"}, NodesPerRegion: 2})
	f.expectReply("OK", "SET", "{acme}key", "value")
	expectDraining := func(expected ...string) {
		t.Helper()
		var list adminapi.NodeList
		f.decodeOutput(&list, "node", "list")
		for _, node := range list.Nodes {
			if (node.Health == "draining") != slices.Contains(expected, node.Name) && node.Health != "suspect" {
				t.Fatalf("node %s is %s, expected only %q to drain", node.Name, node.Health, expected)
			}
		}
	}
	f.expectFailure("would leave 2 regions", "node", "remove", "c-1", "c-2", "d-1", "d-2")
	f.expectFailure(`no member is named "e-1"`, "node", "remove", "--cancel", "e-1")
	f.expectFailure(`unknown region "e"`, "region", "remove", "e")
	expectDraining()
	f.expectOutput("", "node", "remove", "c-1", "d-2", "--no-wait")
	expectDraining("c-1", "d-2")
	f.expectOutput("stay in the cluster: c-1", "node", "remove", "--cancel", "c-1")
	f.expectOutput("REGION", "region", "remove", "--cancel", "d")
	expectDraining()

	var list adminapi.RegionList
	f.decodeOutput(&list, "region", "remove", "a")
	if len(list.Regions) != 3 || list.Regions[0].Name != "b" {
		t.Errorf("the regions are %+v", list.Regions)
	}
	f.client = processcluster.NewRedisClient(t, f.Nodes()[2])
	f.expectReply("value", "GET", "{acme}key")
	// A backup needs the destination of a removed region to move layers out of it.
	if output, err := processcluster.RunCommand(t, "backup", "file://"+t.TempDir(), "--region-destination=a=file://"+t.TempDir(), "--admin", f.Nodes()[2].AdminAddress); err != nil {
		t.Errorf("a backup with the destination of the removed region = %q, %v", output, err)
	}
}
