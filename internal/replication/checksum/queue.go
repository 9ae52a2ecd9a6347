package checksum

import (
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/replication/staging"
)

const (
	maxQueueLength = 4096
	// A check counts as at least minCheckCostBytes against the rate of its queue.
	minCheckCostBytes = 1 << 20
)

// checkQueue starts background checks so that they read staging.BackgroundScanRate from each member.
type checkQueue struct {
	service                       *Service
	runningCount, maxRunningCount int
	// waiting holds shard names, and isQueued also those whose check is running.
	waiting   []string
	isQueued  map[string]bool
	isPausing bool
}

func newCheckQueue(service *Service, maxRunningCount int) *checkQueue {
	return &checkQueue{service: service, maxRunningCount: maxRunningCount, isQueued: map[string]bool{}}
}

func (q *checkQueue) add(name string) {
	if len(q.waiting) < maxQueueLength && !q.isQueued[name] {
		q.waiting, q.isQueued[name] = append(q.waiting, name), true
	}
	q.startNextCheck()
}

func (q *checkQueue) startNextCheck() {
	if q.isPausing || q.runningCount >= q.maxRunningCount || len(q.waiting) == 0 {
		return
	}
	s, name := q.service, q.waiting[0]
	q.waiting, q.isPausing = q.waiting[1:], true
	q.runningCount++
	id, _ := s.config.Host.FindShard(name)
	status, _ := s.config.Host.Status(id)
	s.runAfter(time.Duration(max(status.UserBytes, minCheckCostBytes))*(time.Second/staging.BackgroundScanRate), func() {
		q.isPausing = false
		q.startNextCheck()
	})
	s.startCheck(adminapi.CheckRequest{Name: name}, staging.BackgroundScanRate, func() {
		q.runningCount--
		delete(q.isQueued, name)
		q.startNextCheck()
	})
}
