package lifecycle_test

import (
	"testing"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/operation"
	"sunkv/internal/node/services"
	"sunkv/internal/platform/peer"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/topology"
)

// handshakingNetwork reports the nodes in causes as incompatible.
type handshakingNetwork struct {
	peer.Network
	causes map[topology.NodeID]string
}

func (n handshakingNetwork) FindIncompatibleNodes() map[topology.NodeID]string { return n.causes }
func (handshakingNetwork) CloseIncompatibleConnections()                       {}

func TestForcedDropIsRefusedWhileVotersRunAnotherBinary(t *testing.T) {
	causes := make(map[topology.NodeID]string)
	f := newFixture(t, virtualcluster.Options{Configure: func(config *services.Config) { config.Network = handshakingNetwork{config.Network, causes} }})
	f.createOutlyingShard("s")
	f.crashOutlyingVoters()
	for _, node := range f.Nodes {
		if !node.IsRunning() {
			causes[node.ID()] = "it has another version"
		}
	}
	_, err := f.newOperator("tokyo").Drop(adminapi.Drop{Name: "s", IsForced: true})
	f.requireError(err, operation.ErrConflict, "is running")
}
