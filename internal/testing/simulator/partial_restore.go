package simulator

import (
	"maps"
	"slices"
	"time"

	"sunkv/internal/shard"
	"sunkv/internal/tools/history"
)

// partialRestore rolls back all hosts but one, which alone keeps a later write to the first shard.
type partialRestore struct {
	*simulation
	intact    *host
	restored  []*host
	snapshots []*volume
	// writeCounts is that of the oracle at the time of the snapshots.
	writeCounts map[uint32]uint64
	// configs holds each shard's newest configuration on the restored hosts at that time.
	configs map[shard.ID]*shard.Config
}

// startPartialRestore isolates a member of the first shard, so that the snapshots may show contact with it as closed.
func (s *simulation) startPartialRestore() {
	members := slices.DeleteFunc(slices.Clone(s.hosts), func(h *host) bool { return h.process.findStatus(formatShardName(0)).Config == nil })
	if len(members) == 0 {
		s.isLoadSuspended = false
		return
	}
	r := &partialRestore{simulation: s, intact: pickRandom(s, members)}
	s.injectFault(faultIsolate, []*host{r.intact})
	s.world.After(s.world.RandomDuration(attestationDelay), r.takeSnapshots)
}

func (r *partialRestore) takeSnapshots() {
	r.writeCounts, r.configs = maps.Clone(r.oracle.writeCounts), make(map[shard.ID]*shard.Config)
	for _, h := range r.hosts {
		// No protocol can wait for a replica that the snapshots do not list.
		if config := h.process.findStatus(formatShardName(0)).Config; config != nil && config.FindNode(r.intact.process.Self.ID) == nil {
			r.isLoadSuspended = false
			return
		}
		if h != r.intact {
			r.restored, r.snapshots = append(r.restored, h), append(r.snapshots, h.volume.takeSnapshot(r.random))
			r.recordConfigs(h)
		}
	}
	r.writeAndRestore()
}

func (r *partialRestore) recordConfigs(h *host) {
	for _, status := range h.process.listStatuses() {
		if id := status.Config.ShardID(); status.Config.Generation > r.configs[id].GetGeneration() {
			r.configs[id] = status.Config
		}
	}
}

// hasLaterReplica reports whether the intact host has joined a shard since the snapshots. The restore would then equal a power
// loss for that shard, which is outside the fault model of docs/guarantees.md.
func (r *partialRestore) hasLaterReplica() bool {
	return slices.ContainsFunc(r.intact.process.listStatuses(), func(status shard.Status) bool {
		// A replica with an earlier generation is one that was removed before the snapshots.
		config := r.configs[status.Config.ShardID()]
		return config != nil && config.FindNode(r.intact.process.Self.ID) == nil && status.Config.Generation >= config.Generation
	})
}

func (r *partialRestore) writeAndRestore() {
	const retryInterval = time.Second
	r.recordAppliedIndexes()
	expectedCounts, writeCount := maps.Clone(r.writeCounts), r.oracle.writeCounts[0]
	expectedCounts[0] = writeCount
	switch {
	case !r.allowsRestarts || r.damage.count > 0 || len(r.hosts) > len(r.restored)+1 || !maps.Equal(expectedCounts, r.oracle.writeCounts):
		r.isLoadSuspended = false
	case writeCount > r.writeCounts[0] && r.oracle.countWrites(0, r.intact.volume.appliedIndexes) == writeCount:
		if r.isLoadSuspended = false; r.hasLaterReplica() {
			r.coverage["omitted_partial_restore"]++
			return
		}
		r.coverage["partial_restore"]++
		r.injectFault(pickFrom(r.random, faultLongCrash, faultLongIsolation), []*host{r.intact})
		r.restoreSnapshots(r.restored, r.snapshots)
	default:
		if writer := r.intact.process; writer.isServing() {
			r.issueWrite(writer, history.Key{}, func(bool) {})
		}
		r.world.After(retryInterval, r.writeAndRestore)
	}
}
