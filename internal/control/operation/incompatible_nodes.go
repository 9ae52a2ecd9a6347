package operation

import (
	"sunkv/internal/platform/peer"
	"sunkv/internal/topology"
)

// RequireCompatibleNodes must precede each operation that gives up the data of silent nodes. It fails if one of nodes only runs
// the wrong binary, and so may still serve clients. network is the direct one.
func RequireCompatibleNodes(network peer.Network, nodes []topology.Node) error {
	causes := peer.FindIncompatibleNodes(network)
	for _, node := range nodes {
		if cause := causes[node.ID]; cause != "" {
			return NewError(ErrConflict, "node %q is running, and no data need be given up: %s", node.Name, cause)
		}
	}
	return nil
}
