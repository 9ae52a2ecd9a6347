package main

import (
	"strings"
	"testing"

	"sunkv/internal/adminapi"
)

func TestUpgradeStatusOmitsTheVersionOfASkippedNode(t *testing.T) {
	var output strings.Builder
	printUpgradeStatus(&output, &adminapi.UpgradeStatus{
		ClusterVersion: 6, TargetVersion: 6, Nodes: []adminapi.NodeVersions{{Name: "tokyo-1", Region: "tokyo", MaxVersion: 6}},
	})
	if expected := "tokyo-1 tokyo no answer - -"; !strings.HasSuffix(strings.Join(strings.Fields(output.String()), " "), expected) {
		t.Errorf("the output is %q, expected the last row %q", output.String(), expected)
	}
}
