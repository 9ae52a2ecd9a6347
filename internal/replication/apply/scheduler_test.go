package apply

import (
	"testing"

	"sunkv/internal/platform/eventloop"
)

func TestCostlyShardsLeaveAWorkerToOthers(t *testing.T) {
	var a Scheduler[int]
	for index := range 2*eventloop.LongApplyWorkerCount + 1 {
		a.queuedLong = append(a.queuedLong, Job[int]{State: &ShardState{isCostly: index < 2*eventloop.LongApplyWorkerCount}})
	}
	for range eventloop.LongApplyWorkerCount {
		if job, isFound := a.takeLongJob(); isFound && !job.State.isCostly {
			return
		}
	}
	t.Errorf("costly shards took all %d workers", eventloop.LongApplyWorkerCount)
}
