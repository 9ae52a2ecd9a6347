package transport

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"sunkv/internal/topology"
	"sunkv/internal/version"
)

const (
	// incompatibilityLifetime spans several attempts to connect.
	incompatibilityLifetime = 5 * rejectedRedialInterval
	maxIncompatibilityCount = 4096
)

// incompatibilities holds the nodes whose last handshake failed for its versions. It is safe for concurrent use.
type incompatibilities struct {
	mutex  sync.Mutex
	byNode map[topology.NodeID]incompatibility
}

type incompatibility struct {
	cause      string
	expiryTime time.Time
}

// record removes the entry of node if cause is empty.
func (i *incompatibilities) record(node topology.NodeID, cause string) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.byNode == nil {
		i.byNode = make(map[topology.NodeID]incompatibility)
	}
	delete(i.byNode, node)
	if cause != "" && len(i.byNode) < maxIncompatibilityCount {
		i.byNode[node] = incompatibility{cause, time.Now().Add(incompatibilityLifetime)}
	}
}

// FindIncompatibleNodes implements peer.Handshaker.
func (t *Transport) FindIncompatibleNodes() map[topology.NodeID]string {
	i, now := &t.incompatibilities, time.Now()
	i.mutex.Lock()
	defer i.mutex.Unlock()
	maps.DeleteFunc(i.byNode, func(_ topology.NodeID, found incompatibility) bool { return now.After(found.expiryTime) })
	causes := make(map[topology.NodeID]string)
	for node, found := range i.byNode {
		causes[node] = found.cause
	}
	return causes
}

// AskVersions returns the cluster id and the versions of the node at address, which may run any release. It needs no Loop.
func (t *Transport) AskVersions(address string) (clusterID uint64, versions version.Info, err error) {
	// Every release answers a hello without a node id, and keeps no record of it.
	answer, err := t.exchangeHellos(address, hello{})
	return answer.ClusterID, answer.Versions, err
}

// checkVersions fails if this node and the sender of remote cannot be in one cluster.
func (t *Transport) checkVersions(remote *hello) error {
	cause := explainIncompatibility(t.newHello(), *remote)
	t.incompatibilities.record(remote.Node.ID, cause)
	if cause != "" {
		return fmt.Errorf("%w: %s", errRejected, cause)
	}
	return nil
}

// explainIncompatibility tells an operator which of two nodes needs another binary, or returns "" if neither does.
func explainIncompatibility(older, newer hello) string {
	if version.AreCompatible(older.Versions, newer.Versions) {
		return ""
	}
	if older.Versions.Required() > newer.Versions.Required() {
		older, newer = newer, older
	}
	wrong, other := older, newer
	if newer.Versions.Accepts(older.Versions.Supported) || newer.Versions.Active == 0 && older.Versions.Active != 0 {
		wrong, other = newer, older
	}
	return fmt.Sprintf("the binary of node %q supports only %v, but node %q has cluster version %d: restart node %[1]q with a binary that supports version %[4]d",
		wrong.Node.Name, wrong.Versions.Supported, other.Node.Name, other.Versions.Required())
}

// CloseIncompatibleConnections implements peer.Handshaker. An accepted connection closes before its next message.
func (t *Transport) CloseIncompatibleConnections() {
	required := t.config.Versions.Current()
	for _, target := range t.remotes {
		for _, s := range slices.Concat(target.senders[:], target.lanes.senders) {
			if s != nil {
				s.closeBelowVersion(required)
			}
		}
	}
}

// closeBelowVersion also closes a connection whose acceptor has not answered yet.
func (s *sender) closeBelowVersion(required version.Number) {
	s.mutex.Lock()
	connection := s.connection
	s.mutex.Unlock()
	if connection != nil && version.Number(connection.acceptorMaxVersion.Load()) < required {
		connection.abort()
	}
}
