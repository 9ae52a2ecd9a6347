package lifecycle_test

import (
	"strings"
	"testing"
	"time"

	"sunkv/internal/control/operation"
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
	f.requireError(err, operation.ErrConflict, "run sunkv shard check")
}

func TestProbesCountNoQuarantinedVoter(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	f.quarantineReplica(f.createOutlyingShard("s"), f.Node("virginia"))
	causes := make(map[string]string)
	for _, region := range []string{"frankfurt", "virginia"} {
		f.Node(region).RestartGate.CheckStop(func(cause string) { causes[region] = cause })
	}
	gate := f.Node("tokyo").RestartGate
	gate.PollCause()
	f.RunFor(5 * time.Second)
	if !strings.Contains(gate.PollCause(), "quarantined") || !strings.Contains(causes["frankfurt"], "quarantined") || len(causes) != 2 || causes["virginia"] != "" {
		t.Errorf("the gate waits for %q and the stop checks for %q, expected that only the quarantined voter may stop", gate.PollCause(), causes)
	}
}
