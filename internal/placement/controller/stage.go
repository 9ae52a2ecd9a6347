package controller

import (
	"errors"
	"maps"
	"slices"
	"time"

	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/staging"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

const (
	// readyLifetime is how long a copy that was reported ready is taken to be recent enough for a learner.
	readyLifetime = 20 * time.Second
	// A request is repeated in case its receiver has restarted: after its slack, or else the time that it has been
	// waiting, over requestIntervalDivisor and within these bounds.
	requestIntervalDivisor = 8
	minRequestInterval     = 5 * time.Second
	maxRequestInterval     = staging.RequestLifetime / 2
	// maxDeadline keeps a received deadline from overflowing.
	maxDeadline = 365 * 24 * time.Hour
)

// stage is a leader's request for a copy on another node.
type stage struct {
	replacement
	led    *ledShard
	action StageAction
	// repeatAt is when to send the request again, and readyAt when the copy was reported ready, or 0.
	repeatAt, readyAt mono.Time
	createdAt         mono.Time
	// withdrawAt is 0 while the plan needs the copy.
	withdrawAt mono.Time
	// realDeadline and sentReads are the deadline and the expected reads that were sent last.
	realDeadline mono.Time
	sentReads    float64
}

// stageOutcome tells a leader that its requested copy is ready, or that it was refused.
type stageOutcome struct {
	id        shard.ID
	isRefused bool
}

type stageRequester struct {
	node      topology.NodeID
	expiresAt mono.Time
}

func (l *ledShard) findStage(node topology.NodeID) *stage {
	if index := slices.IndexFunc(l.stages, func(request *stage) bool { return request.node == node }); index >= 0 {
		return l.stages[index]
	}
	return nil
}

func (s *Service) isStaged(led *ledShard, node topology.NodeID) bool {
	request := led.findStage(node)
	return request != nil && request.readyAt != 0
}

// updateStages requests the copies that the plan needs, and withdraws the other requests.
func (s *Service) updateStages(current *reconcileState) {
	led, config := current.led, current.status.Config
	needed := slices.Concat(current.replacements, current.learners)
	for _, required := range current.plan.Copies {
		standby := s.convertRequirement(current, required)
		standby.isStandby = true
		needed = append(needed, standby)
	}
	needed = slices.DeleteFunc(needed, func(added replacement) bool { return config.FindNode(added.node) != nil })
	led.stages = slices.DeleteFunc(led.stages, func(request *stage) bool {
		if slices.ContainsFunc(needed, func(added replacement) bool { return added.node == request.node }) {
			request.withdrawAt = 0
			return false
		}
		if config.FindNode(request.node) != nil {
			// The learner's catch-up has taken over the request.
			return true
		}
		if s.deferWithdrawal(current, request) {
			request.priority = staging.PriorityForecast
			needed = append(needed, request.replacement)
			return false
		}
		s.withdrawStage(request, "the plan no longer needs it")
		return true
	})
	for _, added := range needed {
		s.requestStage(current, added)
	}
}

// requestStage sends a request if it is new, due for repetition, or materially more urgent than before.
func (s *Service) requestStage(current *reconcileState, added replacement) {
	led := current.led
	request := led.findStage(added.node)
	if request == nil {
		request = &stage{led: led, createdAt: s.config.Loop.Now()}
		led.stages = append(led.stages, request)
	}
	now, slack := s.config.Loop.Now(), s.computeRealDelay(added.deadline)
	if request.readyAt != 0 && now.Sub(request.readyAt) > readyLifetime {
		request.readyAt, request.repeatAt, request.createdAt = 0, 0, now
	}
	isMoreUrgent := added.priority < request.priority || request.realDeadline.Sub(now) > 2*slack+time.Second ||
		added.expectedReads > 2*request.sentReads || request.isStandby && !added.isStandby || added.isPinned && !request.isPinned
	request.replacement = added
	if request.readyAt == 0 && (now >= request.repeatAt || isMoreUrgent) {
		if !s.reserveBudget(current, computeBudgetPriority(current, added.isStandby || s.hasSlack(added)), messageCost{added.node, stageBytes}) {
			request.repeatAt = 0
			return
		}
		interval := now.Sub(request.createdAt) / requestIntervalDivisor
		if added.isPinned {
			// An operator may be waiting, whatever the deadline.
			interval = now.Sub(request.createdAt)
		} else if slack > urgentSlack {
			interval = slack / requestIntervalDivisor
		}
		interval = min(max(interval, minRequestInterval), maxRequestInterval)
		request.realDeadline, request.sentReads, request.repeatAt = now.Add(slack), added.expectedReads, now.Add(interval)
		s.stageRequests.Add(added.node, request)
	}
	if request.readyAt == 0 {
		s.schedule.Add(led.id, request.repeatAt.Sub(now))
	}
}

// expediteStageRequests repeats every request within minRequestInterval, because a node that failed has lost them.
func (s *Service) expediteStageRequests() {
	repeatAt := s.config.Loop.Now().Add(minRequestInterval)
	s.visitLedShards(func(led *ledShard) {
		for _, request := range led.stages {
			request.repeatAt = min(request.repeatAt, repeatAt)
		}
	})
}

// purgeForbiddenCopies tells each region that the shard may not use to delete its copy, once it has no member there.
func (s *Service) purgeForbiddenCopies(current *reconcileState) {
	led, config := current.led, current.status.Config
	led.purgedRegions = slices.DeleteFunc(led.purgedRegions, config.AllowsRegion)
	for region, name := range s.view.regions {
		hasMember := slices.ContainsFunc(config.Members, func(member *shard.Member) bool { return member.Region == name })
		if config.AllowsRegion(name) || hasMember || slices.Contains(led.purgedRegions, name) || s.view.regionHealth[region] != topology.Live {
			continue
		}
		if owner := s.config.Topology.SlotOwner(name, led.slot); owner != 0 && s.readHealth(owner) == topology.Live {
			led.purgedRegions = append(led.purgedRegions, name)
			s.stageRequests.Add(owner, &stage{replacement: replacement{node: owner}, led: led, action: StageAction_STAGE_ACTION_DELETE})
		}
	}
}

func (s *Service) encodeStageRequests(to topology.NodeID, requests []*stage) ([]byte, []*stage) {
	batch, now := &StageBatch{}, s.config.Loop.Now()
	isLive := s.config.Topology.Health(to) == topology.Live
	requests = slices.DeleteFunc(requests, func(request *stage) bool {
		status, ok := s.config.Host.Status(request.led.id)
		isLed := ok && s.shards[request.led.id] == request.led
		if !isLive || !isLed && request.action != StageAction_STAGE_ACTION_CANCEL {
			return true
		}
		encoded := &StageBatch_Request{Action: request.action, ShardId: uint64(request.led.id)}
		if request.action == StageAction_STAGE_ACTION_STAGE {
			config := status.Config.CloneVT()
			config.TermEpoch = shard.ComputeTermEpoch(status.Term)
			config.Settings = &shard.Settings{AllowedRegions: config.GetSettings().GetAllowedRegions(), QuarantineVersion: config.GetSettings().GetQuarantineVersion()}
			config.Members = slices.DeleteFunc(config.Members, func(member *shard.Member) bool { return status.Config.IsQuarantined(member.ReplicaId) })
			config.Members = s.listCopySources(request.led.id, config.Members, to)
			encoded = &StageBatch_Request{
				Config: peer.Marshal(config), Priority: uint32(request.priority), ExpectedReads: float32(request.expectedReads),
				DeadlineMs: uint64(max(request.realDeadline.Sub(now), 0).Milliseconds()), SizeBytes: status.UserBytes, AppliedIndex: status.AppliedIndex,
				IsStandby: request.isStandby, IsPinned: request.isPinned,
			}
		}
		batch.Requests = append(batch.Requests, encoded)
		return false
	})
	return peer.Marshal(batch), requests
}

func (s *Service) serveStageRequests(from topology.NodeID, payload []byte) []byte {
	var batch StageBatch
	if batch.UnmarshalVT(payload) != nil {
		return nil
	}
	ready := &ReadyBatch{}
	for _, request := range batch.Requests {
		switch id := shard.ID(request.ShardId); request.Action {
		case StageAction_STAGE_ACTION_STAGE:
			if id, progress := s.startStaging(from, request); progress.IsReady {
				ready.ShardIds = append(ready.ShardIds, uint64(id))
			} else if progress.IsOversized {
				ready.OversizedShardIds = append(ready.OversizedShardIds, uint64(id))
			}
		case StageAction_STAGE_ACTION_CANCEL:
			if s.deferredStages[id].leader == from {
				delete(s.deferredStages, id)
			}
			if s.stageRequesters[id].node == from {
				delete(s.stageRequesters, id)
				s.config.Stager.CancelStage(id)
			}
		case StageAction_STAGE_ACTION_DELETE:
			s.config.Stager.ExcludeCopy(id)
		}
	}
	return peer.Marshal(ready)
}

func (s *Service) startStaging(leader topology.NodeID, request *StageBatch_Request) (shard.ID, staging.Progress) {
	config, now := &shard.Config{}, s.config.Loop.Now()
	if config.UnmarshalVT(request.Config) != nil {
		return 0, staging.Progress{}
	}
	s.recordCopyValue(config.ShardID(), float64(request.ExpectedReads))
	progress, err := s.config.Stager.Stage(staging.Request{
		Config: config, Leader: leader, Priority: staging.Priority(min(request.Priority, uint32(staging.PriorityForecast))),
		Deadline:      now.Add(time.Duration(min(request.DeadlineMs, uint64(maxDeadline.Milliseconds()))) * time.Millisecond),
		ExpectedReads: float64(request.ExpectedReads), SizeBytes: request.SizeBytes, AppliedIndex: request.AppliedIndex,
		IsStandby: request.IsStandby, IsPinned: request.IsPinned,
	})
	if errors.Is(err, staging.ErrAwaitsDeletion) {
		s.deferredStages[config.ShardID()] = deferredStage{leader, request}
	}
	if err != nil {
		// A replica that has not heard of its removal yet becomes a retained copy when its successor is added.
		return config.ShardID(), staging.Progress{IsReady: errors.Is(err, staging.ErrHasReplica)}
	}
	if !progress.IsReady {
		s.stageRequesters[config.ShardID()] = stageRequester{node: leader, expiresAt: now.Add(staging.RequestLifetime)}
	}
	return config.ShardID(), progress
}

func (s *Service) announceOutcome(outcome stageOutcome) {
	if requester, ok := s.stageRequesters[outcome.id]; ok {
		delete(s.stageRequesters, outcome.id)
		s.readyNotices.Add(requester.node, outcome)
	}
	if status, _ := s.config.Host.Status(outcome.id); outcome.isRefused && status.Leader != 0 {
		s.readyNotices.Add(status.Leader, outcome)
	}
}

// expireStageRequesters withdraws the requests that were not repeated, or whose sender is lost. A suspect sender
// may not know of the suspicion, and its successor usually needs the copy too.
func (s *Service) expireStageRequesters(hasNewMembers bool) {
	now := s.config.Loop.Now()
	if !hasNewMembers && now.Sub(s.requestersExpiredAt) < time.Minute {
		return
	}
	s.requestersExpiredAt = now
	s.expireCopyValues()
	for _, id := range slices.Sorted(maps.Keys(s.stageRequesters)) {
		requester := s.stageRequesters[id]
		if requester.expiresAt < now || s.config.Topology.Health(requester.node) == topology.Lost {
			if staged, ok := s.config.Stager.FindCopy(id); ok {
				s.logWithdrawal(staged.Name, s.self.ID, "no leader has repeated the request")
			}
			delete(s.stageRequesters, id)
			s.config.Stager.CancelStage(id)
		}
	}
}

func (s *Service) encodeReadyNotices(to topology.NodeID, outcomes []stageOutcome) ([]byte, []stageOutcome) {
	if s.config.Topology.Health(to) == topology.Lost {
		return nil, nil
	}
	batch := &ReadyBatch{}
	for _, outcome := range outcomes {
		if outcome.isRefused {
			batch.RefusedShardIds = append(batch.RefusedShardIds, uint64(outcome.id))
		} else {
			batch.ShardIds = append(batch.ShardIds, uint64(outcome.id))
		}
	}
	return peer.Marshal(batch), outcomes
}

func (s *Service) serveReadyNotices(from topology.NodeID, payload []byte) []byte {
	var batch ReadyBatch
	sender, isKnown := s.config.Topology.Node(from)
	if batch.UnmarshalVT(payload) != nil || !isKnown {
		return nil
	}
	for _, id := range batch.ShardIds {
		if led := s.shards[shard.ID(id)]; led != nil && led.findStage(from) != nil {
			led.findStage(from).readyAt = s.config.Loop.Now()
			led.state.addCopyRegion(sender.Region)
			s.schedule.Add(led.id, 0)
		}
	}
	for _, id := range batch.OversizedShardIds {
		if led := s.shards[shard.ID(id)]; led != nil && led.findStage(from) != nil && led.findStage(from).outgoing != 0 {
			s.recordFullTarget(led, from)
		}
	}
	for _, id := range batch.RefusedShardIds {
		if led := s.shards[shard.ID(id)]; led != nil && led.findStage(from) != nil {
			s.recordRefusal(led, sender.Region)
			s.schedule.Add(led.id, 0)
		} else if status, _ := s.config.Host.Status(shard.ID(id)); led != nil && led.state != nil && status.Config.FindNode(from) != nil {
			s.recordEviction(led, from)
			s.schedule.Add(led.id, 0)
		}
	}
	return nil
}
