package protocol

import (
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/node/services"
	"sunkv/internal/platform/eventloop"
)

// The stall stands for an entry that takes long on every replica.
func TestSlowEntryDelaysNoOtherShard(t *testing.T) {
	f := startFixture(t, shortLinks)
	f.SetReaders(f.id, f.b)
	f.MustRun(f.a, "XADD", "{slow}stream", "*", "field", "value")
	for _, n := range f.Nodes {
		n.StallQueue(eventloop.QueueLongApply, stallDuration)
	}
	f.a.Executor.Submit(f.NewRequest(f.a, "XTRIM", "{slow}stream", "MAXLEN", "0"), func(kv.Response) {})
	f.runWriter(f.a, 2*services.MaxDiskStall, 500*time.Millisecond)
	f.require(f.readStatus(f.a).IsLeader && f.readStatus(f.b).HasLease, "outage: another shard's slow entry cost a lease")
	duration := f.a.Host.MeasureLongestApply()
	f.require(duration > services.MaxDiskStall, "the longest apply has run for %v, expected the whole test", duration)
}

func TestWritesResumeWhenLeadersLongApplyStalls(t *testing.T) {
	f := startFixture(t, longLinks)
	f.a.StallQueue(eventloop.QueueLongApply, stallDuration)
	f.proposePadding(f.a, f.id, 0, 64<<10)
	f.runWriter(f.d, 4*recoveryTimeout, recoveryTimeout)
}
