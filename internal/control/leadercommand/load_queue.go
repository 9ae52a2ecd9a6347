package leadercommand

import (
	"slices"
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/mono"
	"sunkv/internal/shard"
)

const (
	// maxUnreplicatedLoadBytes keeps every member within the log.
	maxUnreplicatedLoadBytes = 48 << 20
	// A member that has not stored a load after replicationTimeout holds back no further ones until it has caught up.
	replicationTimeout      = 3 * time.Second
	replicationPollInterval = 5 * time.Millisecond
)

type queuedLoad struct {
	write    *shard.Write
	deadline mono.Time
	done     func(error)
}

type committedLoad struct {
	index     uint64
	byteCount int
	deadline  mono.Time
}

// loadQueue proposes the loads of one shard at its leader, in order of arrival and at the rate of its slowest member.
// A commit needs only a majority, so a distant or slow member would otherwise fall out of the log, and copy the shard again.
type loadQueue struct {
	service *Service
	id      shard.ID
	timer   eventloop.Timer
	waiting []queuedLoad
	// committed holds the loads after releasedIndex, which some member still lacks.
	committed                     []committedLoad
	releasedIndex                 uint64
	proposedBytes, committedBytes int
}

// queueLoad calls done once write is committed, or with shard.ErrBusy before the sender's call times out.
func (s *Service) queueLoad(id shard.ID, write *shard.Write, done func(error)) {
	q := s.loadQueues[id]
	if q == nil {
		q = &loadQueue{service: s, id: id}
		q.timer, s.loadQueues[id] = s.config.Loop.NewTimer(q.proposeWaiting), q
	}
	q.waiting = append(q.waiting, queuedLoad{write: write, deadline: s.config.Loop.Now().Add(commandCallTimeout - time.Second), done: done})
	q.timer.Reset(0)
}

func (q *loadQueue) proposeWaiting() {
	config := q.service.config
	q.releaseReplicated()
	for len(q.waiting) > 0 {
		load := q.waiting[0]
		isExpired := config.Loop.Now() >= load.deadline
		if !isExpired && (q.proposedBytes >= shard.MaxLoadBytes || q.proposedBytes+q.committedBytes >= maxUnreplicatedLoadBytes) {
			q.timer.Reset(replicationPollInterval)
			return
		}
		if q.waiting[0], q.waiting = (queuedLoad{}), q.waiting[1:]; isExpired {
			load.done(shard.ErrBusy)
		} else {
			q.proposeLoad(load)
		}
	}
	if len(q.committed) > 0 {
		q.timer.Reset(replicationTimeout)
	} else if q.proposedBytes == 0 {
		q.timer.Stop()
		delete(q.service.loadQueues, q.id)
	}
}

// proposeLoad needs no session: a shard loads one Origin, so storing a record again changes nothing.
func (q *loadQueue) proposeLoad(load queuedLoad) {
	config, byteCount := q.service.config, len(load.write.Payload)+1
	q.proposedBytes += byteCount
	config.Host.Propose(q.id, load.write, func(outcome shard.Outcome, _ []byte) {
		if q.proposedBytes -= byteCount; outcome == shard.OutcomeDone {
			status, _ := config.Host.Status(q.id)
			q.committed = append(q.committed, committedLoad{index: status.CommitIndex, byteCount: byteCount, deadline: config.Loop.Now().Add(replicationTimeout)})
			q.committedBytes += byteCount
		}
		q.timer.Reset(0)
		load.done(convertOutcome(outcome))
	})
}

func (q *loadQueue) releaseReplicated() {
	config := q.service.config
	status, _ := config.Host.Status(q.id)
	for len(q.committed) > 0 {
		first := q.committed[0]
		if status.IsLeader && config.Loop.Now() < first.deadline && slices.ContainsFunc(status.Config.Members, func(member *shard.Member) bool {
			matchIndex := config.Host.Progress(q.id, member.Node()).MatchIndex
			return matchIndex >= max(q.releasedIndex, 1) && matchIndex < first.index
		}) {
			return
		}
		q.committed, q.releasedIndex, q.committedBytes = q.committed[1:], first.index, q.committedBytes-first.byteCount
	}
}
