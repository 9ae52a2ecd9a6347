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
