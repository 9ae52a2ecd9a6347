package membership

import "slices"

// noticeKeeperCount is the number of nodes of each region that store all notices.
const noticeKeeperCount = 2

// KeepsAllNotices implements noticelog.Membership. A node that is not working deletes none, since it may become a keeper.
func (s *Service) KeepsAllNotices() bool {
	return !s.self.IsWorking() || slices.Index(s.layout.Regions[s.self.Region].Working, s.self) < noticeKeeperCount
}
