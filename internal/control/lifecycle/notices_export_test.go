package lifecycle

import "sunkv/internal/control/noticelog"

// Notices returns the node's log of notices.
func (s *Service) Notices() *noticelog.Log { return s.notices }
