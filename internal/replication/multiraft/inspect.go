package multiraft

import (
	"maps"
	"slices"

	"sunkv/internal/shard"
)

// ComputeLoggedSettings is replica.Replica.ComputeLoggedSettings. It returns nil if there is no replica of id.
func (h *Host) ComputeLoggedSettings(id shard.ID) *shard.Settings {
	if g := h.groups[id]; g != nil {
		return g.ComputeLoggedSettings()
	}
	return nil
}

// ListFencedConfigs returns the configurations of the fenced replicas that are not orphans.
func (h *Host) ListFencedConfigs() (configs []*shard.Config) {
	for _, id := range slices.Sorted(maps.Keys(h.fenced)) {
		if g := h.fenced[id]; g.IsInitialized() && !g.IsRemoved() {
			configs = append(configs, g.State().Config)
		}
	}
	return configs
}
