package transport

import (
	"fmt"
	"time"
)

// minListenDuration is how long the members of a cluster take to redial an address at which a process has begun to listen.
const minListenDuration = time.Second

// recordExistingCluster remembers a dialer that belongs to a cluster which does not know this node's id.
func (t *Transport) recordExistingCluster(dialer *hello) {
	if t.clusterID.Load() == 0 && dialer.ClusterID != 0 && dialer.To != t.config.Self.ID {
		t.existingMember.Store(new(fmt.Sprintf("node %q at %s", dialer.Node.Name, dialer.Node.PeerAddress)))
	}
}

// FindExistingMember describes the last member of a cluster that has dialed this node while it belonged to none, or
// returns "". That result is conclusive only if remaining is not positive. It must be called on the loop, after Listen.
func (t *Transport) FindExistingMember() (member string, remaining time.Duration) {
	if found := t.existingMember.Load(); found != nil {
		return *found, 0
	}
	return "", minListenDuration - time.Since(t.listenTime)
}
