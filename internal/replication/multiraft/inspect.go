package multiraft

import "sunkv/internal/shard"

// ListConfigs returns the configurations of all initialized replicas, including those that are dropped or fenced.
func (h *Host) ListConfigs() (configs []*shard.Config) {
	for _, g := range h.groupOrder {
		if g.IsInitialized() {
			configs = append(configs, g.State().Config)
		}
	}
	return configs
}

// ComputeLoggedSettings is replica.Replica.ComputeLoggedSettings. It returns nil if there is no replica of id.
func (h *Host) ComputeLoggedSettings(id shard.ID) *shard.Settings {
	if g := h.groups[id]; g != nil {
		return g.ComputeLoggedSettings()
	}
	return nil
}

// ListFencedConfigs returns the configurations of the fenced replicas that are not orphans.
func (h *Host) ListFencedConfigs() (configs []*shard.Config) {
	for _, g := range h.groupOrder {
		if g.IsFenced() && g.IsInitialized() && !g.IsRemoved() && h.orphans[g.id] == 0 {
			configs = append(configs, g.State().Config)
		}
	}
	return configs
}
