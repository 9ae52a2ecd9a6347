package staging

import (
	"cmp"
	"slices"
	"time"

	"github.com/google/btree"

	"sunkv/internal/bandwidth"
	"sunkv/internal/cluster"
	"sunkv/internal/eventloop"
	"sunkv/internal/mono"
	"sunkv/internal/storage"
)

const (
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
	// expectedReads is the value of the Request when the transfer was queued.
	expectedReads float64
}

// hasStaleOrder reports whether a repeated Request has changed the key. Planning renews the keys of forecast copies.
func (t *transfer) hasStaleOrder() bool {
	return t.request != nil && t.request.ExpectedReads != t.position.expectedReads && t.position.class != classForecast
}

// scheduler gives each link's budget to the first queued transfer that can use it.
type scheduler struct {
	service *Service
	queues  [classCount]*btree.BTreeG[*transfer]
	timer   eventloop.Timer
	isAwake bool
	// repairLeads holds by how many bytes region repair is ahead of forecast copies on each link.
	repairLeads map[*bandwidth.Link]int
	// divertedBytes holds, while one link is filled, the size of the urgent transfers that wait for each other link.
	divertedBytes map[*bandwidth.Link]uint64
	// searchTimes holds when each link next looks for a new stream among the transfers that nobody waits for.
	searchTimes map[*bandwidth.Link]mono.Time
	// offerCount counts the calls of offerBudget, which are most of the scheduler's work.
	offerCount int
	// checkTime and planTime are when streams are next checked, and the queues next planned.
	checkTime, planTime mono.Time
	backlog             Backlog
	dueCopies           [dueHourCount]DueCopies
	// isOverloaded is the last answer of storage.IsOverloaded.
	isOverloaded, isCheckingDisk bool
}

func (s *scheduler) initialize(service *Service) {
	s.service, s.repairLeads, s.divertedBytes = service, make(map[*bandwidth.Link]int), make(map[*bandwidth.Link]uint64)
	s.searchTimes = make(map[*bandwidth.Link]mono.Time)
	s.timer = service.config.Loop.NewTimer(s.runRound)
	for index := range s.queues {
		s.queues[index] = btree.NewG(16, func(a, b *transfer) bool {
			return cmp.Or(cmp.Compare(a.position.order, b.position.order), cmp.Compare(a.id, b.id)) < 0
		})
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
	case t.catchUp.IsInitialized:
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
		s.queues[t.position.class].Delete(t)
		t.position.isQueued = false
		s.wake()
	}
	if isQueued && !t.position.isQueued {
		t.position = queuePosition{isQueued: true, class: t.findClass()}
		t.position.order = s.computeOrder(t)
		if t.request != nil {
			t.position.expectedReads = t.request.ExpectedReads
		}
		s.queues[t.position.class].ReplaceOrInsert(t)
	}
	if isQueued && t.canOpenStream() {
		s.wake()
	}
}

// computeOrder returns the first key of a transfer in its class: the deadline, the reads per byte, or the arrival.
func (s *scheduler) computeOrder(t *transfer) float64 {
	now := s.service.config.Loop.Now()
	switch {
	case t.position.class == classForecast:
		return float64(max(t.request.Deadline, now))
	case t.position.class == classFinalPass:
		return float64(now)
	case t.request == nil || isSystemShard(t.request.Config.Name):
		// A member already waits for these records, so they precede copies that have no learner yet.
		return -1e30 / float64(now)
	}
	return -t.computeDensity()
}

// computeDensity returns the reads that a transfer makes local per byte that it lacks.
func (t *transfer) computeDensity() float64 {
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
	if !slices.ContainsFunc(s.queues[:], func(queue *btree.BTreeG[*transfer]) bool { return queue.Len() > 0 }) {
		s.backlog, s.dueCopies, s.planTime = Backlog{}, [dueHourCount]DueCopies{}, 0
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
	for _, link := range service.budget.ListLinks() {
		delay = min(delay, s.fillLink(link))
	}
	s.timer.Reset(delay)
}

func (s *scheduler) checkDisk() {
	if s.isCheckingDisk || s.service.receiver.unwrittenBytes == 0 && !s.isOverloaded {
		return
	}
	s.isCheckingDisk = true
	var isOverloaded bool
	s.service.config.Loop.Submit(eventloop.QueueScan, func() error {
		isOverloaded = storage.IsOverloaded(s.service.config.Engine)
		return nil
	}, func() { s.isOverloaded, s.isCheckingDisk = isOverloaded, false })
}

// fillLink spends the link's available budget, and returns when to look again.
func (s *scheduler) fillLink(link *bandwidth.Link) time.Duration {
	classes := [classCount]class{classFinalPass, classRepair, classDemand, classRegionRepair, classForecast}
	clear(s.divertedBytes)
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
		retryAfter, candidateCount := s.offerToClass(class, link, maySearch)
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

// offerToClass offers the link's budget to the first transfers of a class: only to those with a stream, unless maySearch.
func (s *scheduler) offerToClass(class class, link *bandwidth.Link, maySearch bool) (retryAfter time.Duration, candidateCount int) {
	s.queues[class].Ascend(func(t *transfer) bool {
		if candidateCount++; maySearch || t.stream != nil {
			retryAfter = s.offerBudget(t, link)
		}
		return retryAfter == 0 && candidateCount < maxCandidateCount
	})
	return retryAfter, candidateCount
}

// offerBudget gives a transfer the credit that it can use on link. It returns 0 unless the budget is exhausted.
func (s *scheduler) offerBudget(t *transfer, link *bandwidth.Link) (retryAfter time.Duration) {
	s.offerCount++
	receiver := &s.service.receiver
	var source cluster.NodeID
	var neededBytes int
	if t.stream != nil && t.stream.link == link {
		source, neededBytes = t.stream.source, t.stream.expectedBytes-t.stream.reservedBytes
	} else if source = s.chooseSource(t, link); source != 0 && s.service.quota.admit(t) {
		neededBytes = receiver.estimateWireBytes(t)
	}
	// A final pass is small and somebody waits for it, so it overlaps with the stream that it interrupts.
	if neededBytes > 0 && t.position.class != classFinalPass {
		if retryAfter := link.SwitchSource(source, classUrgencies[t.position.class]); retryAfter > 0 {
			return retryAfter
		}
	}
	for neededBytes > 0 {
		grantedBytes, retryAfter := link.Reserve(neededBytes, classUrgencies[t.position.class])
		if grantedBytes == 0 {
			return retryAfter
		}
		if t.stream == nil {
			receiver.openStream(t, source, link)
		}
		receiver.grantCredit(t.stream, grantedBytes)
		neededBytes -= grantedBytes
		// The lead never exceeds one grant, so that neither class saves up a share while the other is idle.
		switch t.position.class {
		case classRegionRepair:
			s.repairLeads[link] = min(s.repairLeads[link], 0) + grantedBytes
		case classForecast:
			s.repairLeads[link] = max(s.repairLeads[link], 0) - grantedBytes
		}
	}
	return 0
}

// chooseSource returns the member behind link from which a transfer should open a stream now, or 0. A transfer that
// nobody waits for takes any link with room, and an urgent one only the link on which it would finish first.
func (s *scheduler) chooseSource(t *transfer, link *bandwidth.Link) (source cluster.NodeID) {
	isUrgent, streamCount := t.position.class.isUrgent(), s.service.receiver.linkCounts[link]
	if !t.canOpenStream() || streamCount >= 2*maxLinkStreamCount || !isUrgent && streamCount >= maxLinkStreamCount {
		return 0
	}
	var bestLink *bandwidth.Link
	var bestSeconds float64
	for _, member := range t.findConfig().Members {
		if !isUrgent && member.Region != link.Region() || !s.service.isUsableSource(t, member) {
			continue
		}
		candidate := s.service.budget.Link(member.Region)
		// The link's open streams are taken to be as long as this one.
		queuedBytes := s.divertedBytes[candidate] + t.estimateRemainingBytes()*uint64(1+s.service.receiver.linkCounts[candidate])
		seconds := candidate.RoundTrip().Seconds() + float64(queuedBytes)/candidate.Rate()
		if !member.IsVoter() {
			// A learner may have no records yet.
			seconds += minBackoff.Seconds()
		}
		if bestLink == nil || seconds < bestSeconds {
			source, bestLink, bestSeconds = member.Node(), candidate, seconds
		}
	}
	if bestLink != link {
		s.divertedBytes[bestLink] += t.estimateRemainingBytes()
		return 0
	}
	return source
}
