package services

import (
	"fmt"
	"time"
)

// isolationTimeout is longer than a failover, so that a short pause takes no node out of a load balancer.
const isolationTimeout = 5 * time.Second

// DescribeIsolation returns "" unless all peers in other regions have been silent for isolationTimeout. No shard has a
// quorum in one region, so such a node fails every request.
func (s *Services) DescribeIsolation() string {
	silentCount := 0
	for _, id := range s.Liveness.Peers() {
		if node, _ := s.Topology.Node(id); node.Region == s.config.Self.Region {
			continue
		}
		// A new peer is neither responsive nor silent.
		if silence := s.Liveness.SilentFor(id); silence >= isolationTimeout {
			silentCount++
		} else if silence > 0 || s.Liveness.IsResponsive(id) {
			return ""
		}
	}
	if silentCount == 0 {
		return ""
	}
	return fmt.Sprintf("no node of another region has answered for %v", isolationTimeout)
}
