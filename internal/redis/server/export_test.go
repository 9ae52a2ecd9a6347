package server

// CountAdmissionWaiters returns the number of connections that wait for admission.
func CountAdmissionWaiters(s *Server) int { return s.admission.countWaiters() }

func (a *admission) countWaiters() (count int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, shard := range a.shards {
		count += len(shard.waiters)
	}
	return count
}
