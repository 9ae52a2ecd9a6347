package main

import (
	"strings"
	"testing"

	"sunkv/internal/adminapi"
)

func TestResidencyWaitFailsOnceOnlyAnArchiveRemains(t *testing.T) {
	copies := adminapi.Copies{Name: "s", Copies: []adminapi.Copy{
		{Node: "tokyo-1", Region: "tokyo", Kind: adminapi.CopyKindArchive, ArchiveID: "00ab"},
		{Node: "oregon-1", Region: "oregon", Kind: adminapi.CopyKindReplica},
	}}
	if progress, err := describeResidencyWait(copies, []string{"mumbai"}); err != nil || !strings.Contains(progress, "oregon-1") {
		t.Errorf("with a replica outside the regions: %q and %v, expected a wait for oregon-1", progress, err)
	}
	if _, err := describeResidencyWait(copies, []string{"oregon"}); err == nil || !strings.Contains(err.Error(), "00ab") {
		t.Errorf("with only an archive outside the regions: %v, expected an error with its id", err)
	}
}

func TestResidencyWaitFailsOnceOnlyASupersededShardRemains(t *testing.T) {
	copies := adminapi.Copies{Name: "s", Copies: []adminapi.Copy{{Node: "tokyo-1", Region: "tokyo", Kind: adminapi.CopyKindReplica, PredecessorID: "00cd"}}}
	if progress, err := describeResidencyWait(copies, []string{"oregon"}); err == nil || !strings.Contains(err.Error(), "00cd") {
		t.Errorf("the wait gave %q and %v, expected an error with the predecessor's id", progress, err)
	}
}

func TestResidencyWaitCoversSilentNodes(t *testing.T) {
	copies := adminapi.Copies{Name: "s", PresumedCopies: []adminapi.Copy{
		{Node: "tokyo-1", Region: "tokyo", Kind: adminapi.CopyKindArchive},
		{Node: "oregon-1", Region: "oregon", Kind: adminapi.CopyKindReplica},
	}}
	if progress, err := describeResidencyWait(copies, []string{"tokyo"}); err != nil || !strings.Contains(progress, "oregon-1") {
		t.Errorf("with a silent voter outside the regions: %q and %v, expected a wait for oregon-1", progress, err)
	}
	if _, err := describeResidencyWait(copies, []string{"oregon"}); err == nil || !strings.Contains(err.Error(), "tokyo-1 does not answer") {
		t.Errorf("with a possible archive on a silent node: %v, expected an error that names tokyo-1", err)
	}
}
