package replica

import (
	"sunkv/internal/kv"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
)

// maxTimeLeadMs is how far a shard's timestamp may be ahead of cluster time before it is reset. A smaller lead comes from
// the difference between two leaders, and the timestamp only stands still for that long.
const maxTimeLeadMs = 1000

// ComputeTimestamp returns the time of a shard whose last entry has lastTimestampMs. clusterTimeMs is 0 if it is unknown.
func ComputeTimestamp(clusterTimeMs, lastTimestampMs int64) int64 {
	if clusterTimeMs != 0 && lastTimestampMs-clusterTimeMs > maxTimeLeadMs {
		return clusterTimeMs
	}
	return max(clusterTimeMs, lastTimestampMs)
}

// advanceTimestamp returns the shard's timestamp after the entry of x.
func (x *Command) advanceTimestamp(timestampMs int64) int64 {
	if x.ResetsTime {
		return x.TimestampMs
	}
	return max(timestampMs, x.TimestampMs)
}

// prepareTimestamp returns Command.TimestampMs for the writes that are proposed next. If cluster time has been corrected
// into the past, it first proposes a reset.
func (l *leadership) prepareTimestamp() (clusterTimeMs int64, err error) {
	if l.resetIndex <= l.state.Index {
		// The end of a restore raises the timestamp to that of the shard's origin.
		l.lastTimestampMs = max(l.lastTimestampMs, l.state.TimestampMs)
	}
	clusterTimeMs = l.env.Liveness.ClusterTimeMs(l.env.Now)
	if ComputeTimestamp(clusterTimeMs, l.lastTimestampMs) < l.lastTimestampMs {
		if resetter, canReset := l.env.SelectMachine(string(l.state.Config.Name)).(kv.TimeResetter); canReset {
			write := &shard.Write{AllKeys: true, Payload: resetter.EncodeTimeReset(clusterTimeMs)}
			if err := l.syncRaft().Propose(peer.Marshal(&Command{TimestampMs: clusterTimeMs, Write: write, ResetsTime: true, Version: l.computeEntryVersion()})); err != nil {
				return 0, err
			}
			l.driver.drainReady()
			l.lastTimestampMs, l.resetIndex = clusterTimeMs, l.lastIndex
		}
	}
	l.lastTimestampMs = max(l.lastTimestampMs, clusterTimeMs)
	return clusterTimeMs, nil
}
