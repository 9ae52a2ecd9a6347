package recovery

import (
	"fmt"
	"slices"

	"sunkv/internal/control/inventory"
	"sunkv/internal/control/operation"
	"sunkv/internal/replication/rollback"
	"sunkv/internal/topology"
)

// BuildAcceptRequest returns the request that gives up the silent nodes with these names, and their former ids. It returns
// ErrConflict if a member hears a named node that has no former id.
func (o *Operator) BuildAcceptRequest(names []string) (*rollback.AcceptRequest, error) {
	config := o.service.config
	answers, err := o.waitUntilUnheard(names, func(node topology.Node) bool {
		return !slices.ContainsFunc(config.Membership.ListLostNodes(), func(lost topology.Node) bool {
			return lost.Name == node.Name && config.Membership.IsReplaced(lost.ID)
		})
	})
	if err != nil {
		return nil, err
	}
	return &rollback.AcceptRequest{Names: names, RunningNodes: o.listRunningNodes(answers, names)}, nil
}

// RequireLostNodesStopped returns ErrConflict if a member hears a node with one of names that is declared lost. The removal
// of such a node gives up its disk at once, as an AcceptRequest does.
func (o *Operator) RequireLostNodesStopped(names []string) error {
	isLost := func(node topology.Node) bool { return o.service.config.Topology.Health(node.ID) == topology.Lost }
	if !slices.ContainsFunc(o.listNamedNodes(names), isLost) {
		return nil
	}
	_, err := o.waitUntilUnheard(names, isLost)
	return err
}

func (o *Operator) listNamedNodes(names []string) []topology.Node {
	return slices.DeleteFunc(slices.Clone(o.service.config.Topology.Nodes()), func(node topology.Node) bool { return !slices.Contains(names, node.Name) })
}

// waitUntilUnheard returns the first answers in which no member hears a node with one of names that mustBeStopped accepts.
func (o *Operator) waitUntilUnheard(names []string, mustBeStopped func(topology.Node) bool) (answers inventory.Inventory, err error) {
	var lastReason string
	// A node that has just stopped counts as responsive during the first query.
	err = o.caller.Poll(2*inventory.QueryTimeout, func() (_ string, err error) {
		lastReason = ""
		if answers, err = o.inventory.Collect(&inventory.Query{ListsResponsivePeers: true}); err != nil {
			return "", err
		}
		for _, node := range o.listNamedNodes(names) {
			if listener, isHeard := answers.FindListener(node.ID); isHeard && mustBeStopped(node) {
				lastReason = fmt.Sprintf("node %s is running according to node %s, and may still acknowledge writes: repair the network, or stop it", node.Name, listener.Name)
			}
		}
		return lastReason, nil
	})
	if lastReason != "" {
		err = operation.NewError(operation.ErrConflict, "%s", lastReason)
	}
	return answers, err
}

// listRunningNodes returns the ids that are heard according to answers, and that names may match.
func (o *Operator) listRunningNodes(answers inventory.Inventory, names []string) []uint64 {
	var ids []uint64
	for _, answer := range answers.ReplicaInfos {
		ids = append(append(ids, uint64(answer.Node.ID)), answer.ResponsivePeers...)
	}
	slices.Sort(ids)
	return slices.DeleteFunc(slices.Compact(ids), func(id uint64) bool {
		node, isKnown := o.service.config.Topology.Node(topology.NodeID(id))
		return isKnown && !slices.Contains(names, node.Name)
	})
}
