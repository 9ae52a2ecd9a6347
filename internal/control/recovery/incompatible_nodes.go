package recovery

import "sunkv/internal/control/operation"

// requireCompatibleMembers keeps a recovery from giving up the data of a member that only runs the wrong binary.
func (o *Operator) requireCompatibleMembers() error {
	return operation.RequireCompatibleNodes(o.service.config.Network, o.service.config.Topology.Nodes())
}
