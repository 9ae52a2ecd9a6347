package multiraft

import (
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// findDetached returns the newest visible group of the detached shard with this name, or nil. Host.names lists only the
// groups that clients can address.
func (h *Host) findDetached(name string) (found *group) {
	if !topology.IsDetachedShard(name) {
		return nil
	}
	var newest *shard.Config
	for _, config := range h.ListNamedConfigs(name) {
		if g := h.findGroup(config.ShardID()); g != nil && config.Incarnation >= newest.GetIncarnation() {
			found, newest = g, config
		}
	}
	return found
}
