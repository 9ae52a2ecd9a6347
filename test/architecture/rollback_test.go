package architecture

import (
	"slices"
	"testing"
)

// These packages reach the rollback protocol only through shard.Gate and their own interfaces.
func TestRollbackProtocolIsIsolated(t *testing.T) {
	dependencies := listPackages(t, "-deps", "sunkv/internal/replication/multiraft", "sunkv/internal/replication/staging", "sunkv/internal/router",
		"sunkv/internal/placement/...", "sunkv/internal/control/noticelog")
	if slices.Contains(dependencies, "sunkv/internal/replication/rollback") {
		t.Error("one of the listed packages depends on the package replication/rollback")
	}
}
