package staging

import (
	"slices"
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/mono"
	"sunkv/internal/replication/bandwidth"
	"sunkv/internal/topology"
)

const (
	// pollInterval is how often the scheduler checks whether the disk accepts chunks again.
	pollInterval = 20 * time.Millisecond
	// checkInterval is the longest time between two rounds of the scheduler while any transfer is queued.
	checkInterval = 200 * time.Millisecond
	// finalPassBytes is the size up to which a catch-up goes before everything else.
	finalPassBytes = 128 << 10
	// maxLinkStreamCount bounds the streams on one link. Urgent classes may open as many again.
	maxLinkStreamCount = 128
	// maxCandidateCount bounds the transfers of one class that a round considers for one link.
	maxCandidateCount = 1024
	// searchPausePerCandidate keeps the searches for a link that no queued transfer can use to a small share of the loop.
	searchPausePerCandidate = 100 * time.Microsecond
)

// class orders the queued transfers. A lower value goes first.
type class uint8

const (
	classFinalPass class = iota
	classRepair
	classDemand
	classRegionRepair
	classForecast
	classCount
)

var (
	priorityClasses = [...]class{
		PriorityRepair: classRepair, PriorityDemand: classDemand, PriorityRegionRepair: classRegionRepair, PriorityForecast: classForecast,
	}
	classUrgencies = [classCount]bandwidth.Urgency{
		classFinalPass: bandwidth.UrgencyRepair, classRepair: bandwidth.UrgencyRepair, classDemand: bandwidth.UrgencyDemand,
		classRegionRepair: bandwidth.UrgencyBackground, classForecast: bandwidth.UrgencyBackground,
	}
)

func (c class) isUrgent() bool { return c <= classDemand }

// queuePosition is a transfer's key in the scheduler's queues.
type queuePosition struct {
	isQueued bool
	class    class
	// order is the key within class. The last planning round set finishTime, or left it 0.
	order      float64
	finishTime mono.Time
	// expectedReads and density are the value of the Request and the result of computeDensity when the transfer was queued.
	expectedReads, density float64
	// targetTime and isOverdue belong to the throttle.
	targetTime mono.Time
	isOverdue  bool
}

// hasStaleOrder reports whether a repeated Request has changed the key. Planning renews the keys of forecast copies.
func (t *transfer) hasStaleOrder() bool {
	return t.request != nil && t.request.ExpectedReads != t.position.expectedReads && t.position.class != classForecast
}

// scheduler gives each link's budget to the first queued transfers that can use it.
type scheduler struct {
	service *Service
	queues  [classCount]*transferQueue
	timer   eventloop.Timer
	isAwake bool
	// repairLeads holds by how many bytes region repair is ahead of forecast copies on each link.
	repairLeads map[*bandwidth.Link]int
	// While one link is filled, requests holds the transfers that may get its next credit, in order, and assignedBytes
	// the size of the transfers that wait to open a stream on each link.
	requests      []creditRequest
	assignedBytes map[*bandwidth.Link]uint64
	// waitingFlows is the buffer of listWaitingFlows.
	waitingFlows []*bandwidth.Flow
	// searchTimes holds when each link next looks for a new stream among the transfers that nobody waits for.
	searchTimes map[*bandwidth.Link]mono.Time
	// offerCount counts the calls of buildCreditRequest, which are most of the scheduler's work.
	offerCount int
	// checkTime and planTime are when streams are next checked, and the queues next planned.
	checkTime, planTime mono.Time
	backlog             Backlog
	dueCopies           [dueHourCount]DueCopies
	// busySeconds is the duration of the backlog without the throttle.
	busySeconds float64
	throttle    throttle
	diskLimit   diskLimit
	// isOverloaded is the last answer of Engine.IsOverloaded.
	isOverloaded, isCheckingDisk bool
}

func (s *scheduler) initialize(service *Service) {
	s.service, s.repairLeads, s.assignedBytes = service, make(map[*bandwidth.Link]int), make(map[*bandwidth.Link]uint64)
	s.searchTimes, s.diskLimit.grantTimes = make(map[*bandwidth.Link]mono.Time), make(map[*bandwidth.Link]mono.Time)
	s.timer = service.config.Loop.NewTimer(s.runRound)
	for index := range s.queues {
		s.queues[index] = newTransferQueue()
	}
}

func (t *transfer) findClass() class {
	result := classForecast
	if t.request != nil {
		result = priorityClasses[t.request.Priority]
	}
	switch {
	case t.catchUp == nil && t.request.isReady:
		return classForecast
	case t.catchUp == nil:
		return result
	case t.currentArea().cursor.BaseIndex > 0 && t.passBytes+t.estimateRemainingBytes() <= finalPassBytes:
		return classFinalPass
	case t.catchUp.IsInitialized || t.catchUp.isVoter:
		return classRepair
	case result == classRegionRepair:
		return result
	}
	return min(result, classDemand)
}

// update queues or dequeues a transfer after a change.
func (s *scheduler) update(t *transfer) {
	isQueued := t.needsPass() && !t.isInstalling && !t.isRetaining && t.currentArea().cursor != nil
	if t.position.isQueued && (!isQueued || t.position.class != t.findClass() || t.hasStaleOrder()) {
		s.queues[t.position.class].remove(t)
		t.position.isQueued = false
		s.wake()
	}
	if isQueued && !t.position.isQueued {
		t.position = queuePosition{isQueued: true, class: t.findClass(), density: t.computeDensity(s.service.config.Loop.Now())}
		t.position.order = s.computeOrder(t)
		if t.request != nil {
			t.position.expectedReads = t.request.ExpectedReads
		}
		if now := s.service.config.Loop.Now(); t.position.class == classForecast {
			t.position.targetTime = s.computeTargetTime(t, now)
			t.position.isOverdue = t.position.targetTime <= now
		}
		s.queues[t.position.class].insert(t)
	}
	if isQueued {
		s.queues[t.position.class].indexSources(t)
	}
	if isQueued && t.canOpenStream() {
		s.wake()
	}
}

// computeOrder returns the first key of a transfer in its class: the deadline, the reads per byte, or the arrival.
func (s *scheduler) computeOrder(t *transfer) float64 {
	now := s.service.config.Loop.Now()
	switch t.position.class {
	case classForecast:
		return float64(max(t.request.Deadline, now))
	case classFinalPass:
		return float64(now)
	}
	return -t.position.density
}

// computeDensity returns the reads that a transfer makes local per byte that it lacks.
func (t *transfer) computeDensity(now mono.Time) float64 {
	if t.request == nil || isSystemShard(t.request.Config.Name) {
		// A member already waits for these records, so they precede copies that have no learner yet, in order of arrival.
		return 1e30 / float64(now)
	}
	return max(t.request.ExpectedReads, 1e-9) / float64(t.estimateRemainingBytes())
}

func (s *scheduler) wake() {
	if !s.isAwake && s.service.budget != nil {
		s.isAwake = true
		s.service.config.Loop.Defer(s.runRound)
	}
}

func (s *scheduler) runRound() {
	service, now := s.service, s.service.config.Loop.Now()
	s.isAwake = true
	defer func() { s.isAwake = false }()
	if !slices.ContainsFunc(s.queues[:], func(queue *transferQueue) bool { return queue.all.Len() > 0 }) {
		s.backlog, s.busySeconds, s.dueCopies, s.planTime = Backlog{}, 0, [dueHourCount]DueCopies{}, 0
		s.timer.Stop()
		return
	}
	if now >= s.checkTime {
		s.checkTime = now.Add(checkInterval)
		service.receiver.checkStreams()
		s.checkDisk()
	}
	if now >= s.planTime {
		s.planQueues(now)
	}
	delay := s.checkTime.Sub(now)
	for _, link := range s.diskLimit.orderLinks(s.orderLinks()) {
		delay = min(delay, s.fillLink(link))
	}
	if _, retryAfter := s.throttle.pollBytes(service.config.Loop.Now()); retryAfter > 0 {
		delay = min(delay, retryAfter)
	}
	if _, retryAfter := s.diskLimit.pollBytes(service.config.Loop.Now()); retryAfter > 0 {
		delay = min(delay, retryAfter)
	}
	s.timer.Reset(delay)
}

func (s *scheduler) checkDisk() {
	if s.isCheckingDisk || s.service.receiver.unwrittenBytes == 0 && !s.diskLimit.needsCheck && !s.isOverloaded {
		return
	}
	s.isCheckingDisk, s.diskLimit.needsCheck = true, false
	var isOverloaded bool
	var rateLimit float64
	s.service.config.Loop.Submit(eventloop.QueueScan, func() error {
		isOverloaded, rateLimit = s.service.config.Engine.IsOverloaded(), s.service.config.Engine.ComputeCopyRateLimit()
		return nil
	}, func() { s.isOverloaded, s.diskLimit.rate, s.isCheckingDisk = isOverloaded, rateLimit, false })
}

// fillLink spends the link's available budget, and returns when to look again.
func (s *scheduler) fillLink(link *bandwidth.Link) time.Duration {
	classes := [classCount]class{classFinalPass, classRepair, classDemand, classRegionRepair, classForecast}
	clear(s.assignedBytes)
	if s.repairLeads[link] > 0 {
		classes[classRegionRepair], classes[classForecast] = classForecast, classRegionRepair
	}
	now, streamCount := s.service.config.Loop.Now(), s.service.receiver.linkCounts[link]
	pause, searchedCount := s.searchTimes[link].Sub(now), 0
	for _, class := range classes {
		if class != classFinalPass && (s.isOverloaded || s.service.receiver.unwrittenBytes > maxUnwrittenBytes) {
			return pollInterval
		}
		maySearch := class.isUrgent() || pause <= 0
		if !maySearch && streamCount == 0 {
			continue
		}
		retryAfter, candidateCount := s.fillClass(class, link, maySearch)
		if retryAfter > 0 {
			return retryAfter
		}
		if !class.isUrgent() {
			searchedCount += candidateCount
		}
	}
	if pause > 0 {
		return pause
	}
	if s.service.receiver.linkCounts[link] == streamCount {
		s.searchTimes[link] = now.Add(time.Duration(searchedCount) * searchPausePerCandidate)
	}
	return checkInterval
}

// hasStreamCapacity reports whether a transfer of class may open another stream on link.
func (s *scheduler) hasStreamCapacity(class class, link *bandwidth.Link) bool {
	streamCount := s.service.receiver.linkCounts[link]
	return streamCount < maxLinkStreamCount || class.isUrgent() && streamCount < 2*maxLinkStreamCount
}

// chooseSource returns the member behind link from which a transfer should open a stream now, or 0. A transfer that
// nobody waits for takes any link with capacity, and an urgent one only the link on which it would finish first.
func (s *scheduler) chooseSource(t *transfer, link *bandwidth.Link) (source topology.NodeID) {
	isUrgent := t.position.class.isUrgent()
	if !t.canOpenStream() || !s.hasStreamCapacity(t.position.class, link) {
		return 0
	}
	if t.stripe != nil {
		s.assignedBytes[link] += t.estimateRemainingBytes()
		return t.stripe.source
	}
	var bestLink *bandwidth.Link
	var bestSeconds float64
	for _, member := range t.findConfig().Members {
		if !isUrgent && member.Region != link.Region() || !s.service.isUsableSource(t, member) {
			continue
		}
		candidate := s.service.budget.Link(member.Region)
		// The link's open streams are taken to be as long as this one.
		queuedBytes := s.assignedBytes[candidate] + t.estimateRemainingBytes()*uint64(1+s.service.receiver.linkCounts[candidate])
		seconds := candidate.RoundTrip().Seconds() + float64(queuedBytes)/candidate.Rate()
		if !member.IsVoter() {
			// A learner may have no records yet.
			seconds += minBackoff.Seconds()
		}
		if bestLink == nil || seconds < bestSeconds {
			source, bestLink, bestSeconds = member.Node(), candidate, seconds
		}
	}
	if s.assignedBytes[bestLink] += t.estimateRemainingBytes(); bestLink != link {
		return 0
	}
	return source
}
