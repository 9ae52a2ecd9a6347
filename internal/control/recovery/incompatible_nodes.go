package recovery

import (
	"sunkv/internal/control/operation"
	"sunkv/internal/platform/peer"
)

// requireCompatibleMembers keeps a recovery from giving up the data of a member that only runs the wrong binary.
func (o *Operator) requireCompatibleMembers() error {
	config := o.service.config
	causes := peer.FindIncompatibleNodes(config.Network)
	for _, node := range config.Topology.Nodes() {
		if cause := causes[node.ID]; cause != "" {
			return operation.NewError(operation.ErrConflict, "node %q is running, and a recovery would ignore its data: %s", node.Name, cause)
		}
	}
	return nil
}
