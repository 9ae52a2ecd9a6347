package multiraft

import (
	"encoding/binary"

	"sunkv/internal/kv"
)

// checkSizeLimit returns the result of shard.OutcomeShardFull, or nil if g admits growth.
func (h *Host) checkSizeLimit(g *group, growth kv.Growth) (result []byte) {
	const minLimitBytes = 1 << 20
	if !growth.AddsData || g.counted.userBytes < minLimitBytes || !g.AcceptsProposals() {
		return nil
	}
	settings := h.config.Topology.Settings()
	limitBytes := settings.FindShardLimitBytes(g.counted.config.Name)
	if limitBytes == 0 || g.counted.userBytes < limitBytes {
		return nil
	}
	return append(binary.AppendUvarint(binary.AppendUvarint(nil, g.counted.userBytes), limitBytes), g.counted.config.Name...)
}
