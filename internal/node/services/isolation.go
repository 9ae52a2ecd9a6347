package services

import (
	"fmt"

	"sunkv/internal/router"
)

// DescribeIsolation returns "" unless all peers in other regions have been silent for router.IsolationTimeout. No shard has a
// quorum in one region, so such a node fails every request.
func (s *Services) DescribeIsolation() string {
	if s.Liveness.IsolatedFor() < router.IsolationTimeout {
		return ""
	}
	return fmt.Sprintf("no node of another region has answered for %v", router.IsolationTimeout)
}
