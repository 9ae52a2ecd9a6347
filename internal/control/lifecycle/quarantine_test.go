package lifecycle_test

import (
	"testing"

	"sunkv/internal/control/lifecycle"
	"sunkv/internal/shard"
	"sunkv/internal/testing/virtualcluster"
)

func TestBackupReadsNoQuarantinedReplica(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	id := f.CreateShard(f.Node("tokyo"), "s")
	f.Change(id, func(leader *virtualcluster.Node, config *shard.Config) error {
		return leader.Host.UpdateSettings(id, &shard.Settings{Version: config.GetSettings().GetVersion(), QuarantinedReplicas: []uint64{1, 2, 3}})
	})
	_, err := f.newOperator("singapore").Backup("s")
	f.requireError(err, lifecycle.ErrConflict, "run sunkv shard check")
}
