package demand

import (
	"fmt"
	"testing"

	"sunkv/internal/platform/memorybudget"
)

func TestRecordCountFollowsTheMemoryLimit(t *testing.T) {
	const measuredRecordBytes = 1600
	defer memorybudget.SetLimit(memorybudget.LimitBytes())
	memorybudget.SetLimit(memorybudget.MinLimitBytes)
	service := newFixture(t).services[ownerB]
	for index := range memorybudget.MinLimitBytes / 3 / measuredRecordBytes {
		if service.ensureRecord(fmt.Sprint(index)) == nil {
			return
		}
	}
	t.Errorf("the node tracks %d shards, expected fewer than a third of its memory limit holds", len(service.records))
}
