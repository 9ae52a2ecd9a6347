package membership

import "slices"

// retainingNodeCount is the number of nodes of each region that store all notices.
const retainingNodeCount = 2

// KeepsAllNotices implements noticelog.Membership. A node that is not working deletes none, since it may become a retaining node.
func (s *Service) KeepsAllNotices() bool {
	return !s.self.IsWorking() || slices.Index(s.layout.Regions[s.self.Region].Working, s.self) < retainingNodeCount
}
