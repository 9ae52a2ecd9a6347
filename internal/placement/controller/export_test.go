package controller

// ReviewCount returns how often the Service has begun to plan all its shards after a change of health.
func (s *Service) ReviewCount() int { return s.view.review.startCount }
