package staging

import (
	"cmp"
	"slices"
	"time"

	"github.com/google/btree"

	"sunkv/internal/platform/mono"
)

const (
	// The queues are planned every minPlanInterval, or less often if they are long.
	minPlanInterval         = 250 * time.Millisecond
	planIntervalPerTransfer = 500 * time.Microsecond
	// overdueGraceSeconds is the deadline with which an overdue copy competes, beyond its own duration.
	overdueGraceSeconds = 1
	// maxEstimateSeconds keeps estimates within a time.Duration.
	maxEstimateSeconds = 1e9
	// dueHourCount is the number of hours by which the backlog is divided.
	dueHourCount = 24
)

// plannedCopy is a forecast transfer in seconds from now.
type plannedCopy struct {
	transfer           *transfer
	deadline, duration float64
	density            float64
	isDeferred         bool
}

// orderCopies sorts copies by deadline. Where they do not all fit after startSeconds, those with the fewest reads per
// byte are deferred until the last deadline that they would endanger, and then go in order of reads per byte.
func orderCopies(copies []*plannedCopy, startSeconds float64) {
	slices.SortStableFunc(copies, func(a, b *plannedCopy) int {
		return cmp.Or(cmp.Compare(a.deadline, b.deadline), cmp.Compare(b.density, a.density))
	})
	kept := btree.NewG(16, func(a, b int) bool { return cmp.Or(cmp.Compare(copies[a].density, copies[b].density), b-a) < 0 })
	totalSeconds, keptSeconds, contendedCount := startSeconds, startSeconds, 0
	for index, current := range copies {
		if totalSeconds += current.duration; totalSeconds > current.deadline {
			contendedCount = index + 1
		}
		kept.ReplaceOrInsert(index)
		for keptSeconds += current.duration; keptSeconds > current.deadline && !current.isDeferred; {
			sparsest, _ := kept.DeleteMin()
			copies[sparsest].isDeferred = true
			keptSeconds -= copies[sparsest].duration
		}
	}
	slices.SortStableFunc(copies[:contendedCount], func(a, b *plannedCopy) int {
		switch {
		case a.isDeferred && b.isDeferred:
			return cmp.Compare(b.density, a.density)
		case a.isDeferred:
			return 1
		case b.isDeferred:
			return -1
		}
		return 0
	})
}

// planQueues reorders the forecast transfers, and estimates when every transfer finishes.
func (s *scheduler) planQueues(now mono.Time) {
	var transfers []*transfer
	for _, queue := range s.queues {
		queue.all.Ascend(func(t *transfer) bool {
			transfers = append(transfers, t)
			return true
		})
	}
	s.planTime = now.Add(max(minPlanInterval, time.Duration(len(transfers))*planIntervalPerTransfer))
	s.backlog = Backlog{ShardCount: len(transfers), BytesPerSecond: s.estimateRate(s.sampleTransfers())}
	s.dueCopies = [dueHourCount]DueCopies{}
	var copies []*plannedCopy
	for _, t := range transfers {
		s.backlog.RemainingBytes += t.estimateRemainingBytes()
		duration := float64(t.estimateRemainingBytes()) / max(s.backlog.BytesPerSecond, 1)
		if t.position.class != classForecast {
			s.appendToBacklog(t, duration, now)
			s.countDueCopy(t, 0, false)
			continue
		}
		deadline := max(t.request.Deadline.Sub(now).Seconds(), duration+overdueGraceSeconds)
		copies = append(copies, &plannedCopy{transfer: t, deadline: deadline, duration: duration, density: t.computeDensity(now)})
	}
	orderCopies(copies, s.backlog.EstimatedSeconds)
	ordered := make([]*transfer, len(copies))
	for index, planned := range copies {
		t := planned.transfer
		ordered[index] = t
		s.appendToBacklog(t, planned.duration, now)
		s.countDueCopy(t, max(t.request.Deadline.Sub(now), 0), t.position.finishTime > t.request.Deadline && !t.request.isReady)
	}
	s.busySeconds = s.backlog.EstimatedSeconds
	if rate := s.planThrottle(ordered, now); len(ordered) == len(transfers) && rate < s.backlog.BytesPerSecond {
		s.backlog.BytesPerSecond, s.backlog.EstimatedSeconds = rate, float64(s.backlog.RemainingBytes)/rate
	}
	// A new request is ordered by its deadline, so it goes before the copies that would finish after that.
	s.queues[classForecast].reorder(ordered, func(t *transfer) float64 { return float64(t.position.finishTime) })
}

// sampleTransfers returns the first maxLookaheadCount transfers of each class on each link, without duplicates.
func (s *scheduler) sampleTransfers() (transfers []*transfer) {
	for _, link := range s.service.budget.ListLinks() {
		for _, queue := range s.queues {
			count := 0
			queue.ensureRegion(link.Region()).Ascend(func(t *transfer) bool {
				if count++; !slices.Contains(transfers, t) {
					transfers = append(transfers, t)
				}
				return count < maxLookaheadCount
			})
		}
	}
	return transfers
}

func (s *scheduler) appendToBacklog(t *transfer, durationSeconds float64, now mono.Time) {
	s.backlog.EstimatedSeconds += durationSeconds
	t.position.finishTime = now.Add(convertSeconds(s.backlog.EstimatedSeconds))
}

// countDueCopy adds a transfer whose deadline is slack from now to the backlog's counts.
func (s *scheduler) countDueCopy(t *transfer, slack time.Duration, isLate bool) {
	hours := slack.Hours() * s.service.config.Topology.Settings().ScenarioClock.Speed()
	due := &s.dueCopies[int(min(hours, dueHourCount-1))]
	due.Count++
	due.Bytes += t.estimateRemainingBytes()
	if !isLate {
		return
	}
	due.LateCount++
	due.LateBytes += t.estimateRemainingBytes()
	if s.backlog.LateShardCount++; s.backlog.LateShardCount == 1 || slack.Seconds() < s.backlog.FirstLateSeconds {
		s.backlog.FirstLateSeconds = slack.Seconds()
	}
}

// ListDueCopies divides the backlog by the whole hours until the deadline, on the scenario's clock. The last entry holds
// all later ones.
func (s *Service) ListDueCopies() []DueCopies { return slices.Clone(s.scheduler.dueCopies[:]) }

func convertSeconds(seconds float64) time.Duration {
	return time.Duration(min(seconds, maxEstimateSeconds) * float64(time.Second))
}

// estimateRate returns the user data per second that the links of the transfers' sources can deliver to this node.
func (s *scheduler) estimateRate(transfers []*transfer) (rate float64) {
	var regions []string
	addLink := func(region string) {
		// A transfer uses one link at a time.
		if len(regions) < len(transfers) && !slices.Contains(regions, region) {
			regions = append(regions, region)
			rate += s.service.budget.Link(region).Rate()
		}
	}
	// The links in use come first, because a node has only an equal share of the others.
	for _, t := range transfers {
		if t.stream != nil {
			addLink(t.stream.link.Region())
		}
	}
	for _, t := range transfers {
		for _, member := range t.findConfig().Members {
			if s.service.isReachable(member) {
				addLink(member.Region)
			}
		}
	}
	return rate / s.service.receiver.compression
}

// estimateWait returns the time until a transfer finishes, which is at least what it would take alone.
func (s *scheduler) estimateWait(t *transfer, now mono.Time) time.Duration {
	wait := convertSeconds(float64(t.estimateRemainingBytes()) / max(s.estimateRate([]*transfer{t}), 1))
	if t.position.finishTime == 0 && !t.position.class.isUrgent() {
		return wait + convertSeconds(s.backlog.EstimatedSeconds)
	}
	return max(wait, t.position.finishTime.Sub(now))
}
