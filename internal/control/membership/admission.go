package membership

import (
	"sunkv/internal/control/membership/bootstrap"
	"sunkv/internal/control/membership/clusterstate"
	"sunkv/internal/storage"
	"sunkv/internal/topology"
)

// IsStoredMember reports whether the cluster state or an accepted init record in reader lists id.
func IsStoredMember(reader storage.Reader, id topology.NodeID) (bool, error) {
	state := &clusterstate.State{}
	if err := storage.LoadMessage(reader, stateKey, state); err != nil {
		return false, err
	}
	acceptor, err := bootstrap.LoadAcceptor(reader)
	return state.FindMember(id) != nil || acceptor.Accepted != nil && acceptor.Accepted.FindMember(id) != nil, err
}
