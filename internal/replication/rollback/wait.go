package rollback

import (
	"fmt"
	"slices"
	"strings"

	"sunkv/internal/topology"
)

// Wait is a step of a Detector that only the return of a silent node, or the repair time, can complete.
type Wait struct {
	// SilentNodes is empty if the Detector has no such step.
	SilentNodes []topology.NodeID
	// Peer is the node with which contact cannot resume, or 0 if this boot cannot be cleared.
	Peer topology.NodeID
}

// FindWait returns what keeps a replica with these voters out of service. If voters is nil, it considers all replicas.
func (g *Detector) FindWait(voters []topology.NodeID) Wait {
	if !g.hasWitnessClearance {
		return Wait{SilentNodes: g.listBlockingWitnesses(1, countCheckQuorum)}
	}
	var unchecked, unresumed Wait
	for _, c := range g.contactOrder {
		switch {
		case voters != nil && !slices.Contains(voters, c.node):
		case c.isAwaited && g.isUnresponsive(c):
			unchecked.SilentNodes = append(unchecked.SilentNodes, c.node)
		case len(unresumed.SilentNodes) > 0 || c.phase != phaseResuming && c.revocationSequence == 0 || g.isSilent(c.node):
		case c.revocationSequence != 0:
			unresumed = Wait{SilentNodes: g.listBlockingWitnesses(c.revocationSequence, countRecordQuorum), Peer: c.node}
		default:
			unresumed = Wait{SilentNodes: g.listBlockingWitnesses(c.phaseSequence, countRecordQuorum), Peer: c.node}
		}
	}
	if len(unchecked.SilentNodes) > 0 {
		return unchecked
	}
	return unresumed
}

// DescribeWait explains the result of FindWait to an operator. It returns "" if there is no wait.
func (g *Detector) DescribeWait(voters []topology.NodeID) string {
	wait := g.FindWait(voters)
	if len(wait.SilentNodes) == 0 {
		return ""
	}
	step := "has restarted, and cannot prove that its data directory is current"
	if wait.Peer != 0 {
		step = "cannot resume contact with node " + g.formatNames(wait.Peer)
	}
	return fmt.Sprintf("%s without an answer from %s, and waits for one until repair_after_seconds has passed", step, g.formatNames(wait.SilentNodes...))
}

func (g *Detector) formatNames(nodes ...topology.NodeID) string {
	names := make([]string, len(nodes))
	for index, id := range nodes {
		names[index] = fmt.Sprintf("%x", id)
		if node, isKnown := g.config.Cluster.Node(id); isKnown {
			names[index] = node.Name
		}
	}
	return strings.Join(names, ", ")
}

// listBlockingWitnesses returns the silent witnesses of a set whose other members are too few to store sequence.
func (g *Detector) listBlockingWitnesses(sequence uint64, countQuorum func(int) int) []topology.NodeID {
	for _, set := range g.witnesses.stored.Sets {
		var silent []topology.NodeID
		missing, neededCount := g.listMissingWitnesses(set, sequence, countQuorum)
		for _, c := range missing {
			if g.isUnresponsive(c) {
				silent = append(silent, c.node)
			}
		}
		if len(missing)-len(silent) < neededCount {
			return silent
		}
	}
	return nil
}

// isUnresponsive includes a node that answers heartbeats but no check, as one with a stalled disk does.
func (g *Detector) isUnresponsive(c *contact) bool { return c.hasCheckTimedOut || g.isSilent(c.node) }

func (g *Detector) isSilent(node topology.NodeID) bool {
	return g.config.Liveness.SilentFor(node) > 0 || slices.Contains(g.config.Cluster.ListSilentNodes(), node)
}
