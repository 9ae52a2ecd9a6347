package peer

import "sunkv/internal/topology"

// Handshaker is implemented by a Network that compares versions when a connection opens.
type Handshaker interface {
	// FindIncompatibleNodes returns the running nodes with which this one cannot connect for their versions, each with
	// an explanation for an operator. It is safe for concurrent use.
	FindIncompatibleNodes() map[topology.NodeID]string
	// CloseIncompatibleConnections must follow each rise of the cluster version, on the event loop and before any Send.
	CloseIncompatibleConnections()
}

// FindIncompatibleNodes calls that method of network, if it is a Handshaker.
func FindIncompatibleNodes(network Network) map[topology.NodeID]string {
	if handshaker, isHandshaker := network.(Handshaker); isHandshaker {
		return handshaker.FindIncompatibleNodes()
	}
	return nil
}
