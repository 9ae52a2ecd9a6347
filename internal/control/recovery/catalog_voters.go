package recovery

import (
	"errors"
	"fmt"
	"slices"

	"sunkv/internal/control/catalog"
	"sunkv/internal/control/inventory"
	"sunkv/internal/control/operation"
	"sunkv/internal/control/reconciliation"
	"sunkv/internal/topology"
)

// chooseCatalogVoters returns the voters of the successor of the system shard with this name.
func (o *Operator) chooseCatalogVoters(collected *catalogInventory, name string) ([]topology.Node, error) {
	voters, err := catalog.ChooseRecoveryVoters(o.service.config.Topology, name, collected.preferWitnessed(o.listVoterCandidates(collected)))
	if err != nil {
		return nil, operation.NewError(operation.ErrConflict, "%v", err)
	}
	return voters, nil
}

// requireSuccessorQuorums returns an error if rollback waits would leave the successor of a lost shard without a quorum.
func (o *Operator) requireSuccessorQuorums(collected *catalogInventory) error {
	var checkedVoterSets [][]topology.Node
	for _, lost := range collected.lostShards {
		voters, err := o.chooseCatalogVoters(collected, string(lost.first.Name))
		if err == nil && !slices.ContainsFunc(checkedVoterSets, func(checked []topology.Node) bool { return slices.Equal(checked, voters) }) {
			checkedVoterSets, err = append(checkedVoterSets, voters), o.requireVerifiedQuorum(collected, voters)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// requireVerifiedQuorum ignores the waits of voters for nodes that joining ones replace, because the recovery ends those.
func (o *Operator) requireVerifiedQuorum(collected *catalogInventory, voters []topology.Node) error {
	wait, err := o.describeBlockingWait(&reconciliation.CatalogQuery{}, voters, collected.isResponding, inventory.ListNodeNames(collected.joining))
	if wait != "" {
		return operation.NewError(operation.ErrConflict, "the recovery has not started, because a rebuilt catalog shard would have no quorum: %s. Then run the recovery again", wait)
	}
	return err
}

// describeBlockingWait sends query to the responding voters. If their rollback waits for nodes other than those with
// joiningNames leave no quorum, it describes one of those waits. Otherwise it returns "".
func (o *Operator) describeBlockingWait(query *reconciliation.CatalogQuery, voters []topology.Node, isResponding func(topology.NodeID) bool, joiningNames []string) (string, error) {
	for _, voter := range voters {
		query.VoterNodes = append(query.VoterNodes, uint64(voter.ID))
	}
	responding := slices.DeleteFunc(slices.Clone(voters), func(voter topology.Node) bool { return !isResponding(voter.ID) })
	replies, err := o.queryCatalog(responding, nil, query)
	if err != nil {
		return "", err
	}
	verifiedCount := len(responding)
	for index, reply := range replies {
		if !slices.ContainsFunc(reply.AwaitedNodeNames, func(name string) bool { return !slices.Contains(joiningNames, name) }) {
			continue
		}
		if verifiedCount--; 2*verifiedCount <= len(voters) {
			return fmt.Sprintf("node %s %s", responding[index].Name, reply.RollbackWait), nil
		}
	}
	return "", nil
}

// appendRollbackWait adds the wait of a responding node to cause, because repeating the recovery does not end that wait.
func (o *Operator) appendRollbackWait(cause error, collected *catalogInventory) error {
	if cause == nil || errors.Is(cause, operation.ErrConflict) {
		return cause
	}
	replies, _ := o.queryCatalog(collected.nodes, nil, &reconciliation.CatalogQuery{}) // A node that has failed reports no wait.
	for index, reply := range replies {
		if reply.GetRollbackWait() != "" {
			return fmt.Errorf("%w. A retry may fail while node %s %s", cause, collected.nodes[index].Name, reply.RollbackWait)
		}
	}
	return cause
}
