package services

import (
	"fmt"
	"time"
)

// isolationTimeout is longer than a failover, so that a short pause takes no node out of a load balancer. With the
// checks of that balancer, the clients of an isolated node leave it within 5 s.
const isolationTimeout = 3 * time.Second

// DescribeIsolation returns "" unless all peers in other regions have been silent for isolationTimeout. No shard has a
// quorum in one region, so such a node fails every request.
func (s *Services) DescribeIsolation() string {
	if s.Liveness.IsolatedFor() < isolationTimeout {
		return ""
	}
	return fmt.Sprintf("no node of another region has answered for %v", isolationTimeout)
}
